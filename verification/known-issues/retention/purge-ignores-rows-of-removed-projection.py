#!/usr/bin/env python3
"""A purge succeeds while the rows of a removed projection still hold a deleted workflow's data.

docs/erasure.md: if a projection fails, "remove the projection", and purge again. CONTROL=1 waits 60 s before that purge.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *

OWNER = "Alice-Miller-IBAN-DE89370400440532013000"
ROW_COUNT = int(os.environ.get("ROW_COUNT", 400000))
PROJECTION = """
record Row(String owner) {}
@Projection(type = "wallet", name = "owners", version = 1)
class Owners implements Projector<Event, Row> {
  public void applyEvent(Event event, RecordInfo record, Rows<Row> rows) {
    if (event instanceof Open open) rows.putRow(record.streamId(), new Row(open.owner()));
    if (event instanceof Credit credit) for (int index = 0; index < 1000; index++) rows.putRow("line/" + credit.cents() + "/" + index, new Row(""));
  }
  public void applyDeletion(Deletion deletion, RecordInfo record, Rows<Row> rows) { throw new IllegalStateException("Not implemented"); }
  public Row mergeRows(Row left, Row right) { return left; }
}"""


def reproduce():
    cluster = start_application(partition_count=1, CLASSES=PROJECTION)
    without_projection = build_release("second")
    cluster.send_signal("wallet/a", "Open", owner=OWNER)
    cluster.send_signal("wallet/other", "Open", owner="other")
    for index in range(ROW_COUNT // 1000):
        cluster.send_signal("wallet/other", "Credit", cents=index)
        if index % 10 == 9:
            cluster.call_checked("/v1/projections/owners/applied/wallet/other")
    cluster.send_signal("wallet/a", "Close")
    cluster.call_checked("/v1/projections/owners/applied/wallet/a")
    cluster.run_checked("workflow", "delete", "wallet/a", "--yes")
    assert cluster.run_logged("cluster", "purge")[0] == 1, "Expected the first purge to fail"
    cluster.run_checked("deploy", without_projection, "--remove-projection", "owners")
    if IS_CONTROL:
        time.sleep(60)
    exit_code, output = cluster.run_logged("cluster", "purge")
    files = cluster.list_files_containing(OWNER)
    time.sleep(0 if not files else 45)
    later_files = cluster.list_files_containing(OWNER)
    return (
        exit_code == 1 or not files,
        "after a successful purge, no file has " + OWNER,
        "exit code %s; files: %s; 45 s later: %s" % (exit_code, files or "none", later_files or "none"),
    )


run_reproduction(reproduce)
