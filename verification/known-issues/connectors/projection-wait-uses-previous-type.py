#!/usr/bin/env python3
"""After a deploy changes a projection's stream type and version, `projection wait` succeeds for a record of the new type
that no build has applied, because the live build of the previous type has no lag. The new projector rejects the record,
which keeps the rebuild from finishing. CONTROL=1 changes only the version; both versions then reject the record."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *

SOURCE = """
import io.pinlog.sdk.*;
record Add(long amount) {}
record Total(long amount) {}
@Workflow(type = "entity", version = 1, startsOn = Add.class)
class EntityLogic implements Logic<Total, Add> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Add add, Context context) { return new Total(total.amount() + add.amount()); }
}
@Projection(type = "%s", name = "totals", version = %d)
class Totals implements Projector<Add, Total> {
  public void applyEvent(Add add, RecordInfo record, Rows<Total> rows) {
    if (add.amount() < 0) throw new IllegalArgumentException("Expected a positive amount");
    rows.mergeRow(record.streamId(), new Total(add.amount()));
  }
  public Total mergeRows(Total left, Total right) { return new Total(left.amount() + right.amount()); }
}"""


def check_wait():
    fixture = Fixture(source=SOURCE % ("ledger" if IS_CONTROL else "entity", 1))
    cluster = fixture.cluster
    epoch = cluster.call_api("/v1/streams/ledger/a/handoff", {"owner": "billing"})[1]["epoch"]
    status, response = cluster.call_api(
        "/v1/streams/ledger/a/records",
        {
            "epoch": epoch,
            "expectedPosition": 0,
            "records": [{"requestId": "r1", "type": "Add", "schemaVersion": 1, "data": {"amount": -5}}],
        },
    )
    assert status == 200, response
    cluster.run_checked("deploy", fixture.build_release("second", SOURCE % ("ledger", 2)))
    time.sleep(3)
    exit_code, output = cluster.run_command("projection", "wait", "totals", "ledger/a", 0, "--timeout", 3)
    view = cluster.call_api("/v1/projections/totals/rows/ledger/a")[1]
    return (
        exit_code != 0 and "Timed out" in output,
        "a timeout, because no build has applied the record",
        "exit code %d, rows %s, lagMs %s: %.200s" % (exit_code, view["rows"], view["lagMs"], output),
    )


run_reproduction(check_wait)
