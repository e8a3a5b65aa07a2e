#!/usr/bin/env python3
"""After `release patch`, a restore, split or rebuild silently omits a withdrawn version's events from a projection.

Version 2 emits Fee, which only its own projector sums. It is rolled back, and version 3 has no Fee.
MODE is restore (default), split or rebuild. CONTROL=1 omits the patch, which changes no behavior.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from patching import *

MODE = os.environ.get("MODE", "restore")
LIBRARY = "static long roundAmount(long amount) { return amount; }"
STREAM_IDS = ["account/%d" % index for index in range(8)]
SOURCE = """
import io.pinlog.sdk.*;
record Pay(long amount) {}
record Total(long amount) {}
sealed interface Revenue { long amount(); }
record Charged(long amount) implements Revenue {}
%s
@Workflow(type = "account", version = %d, startsOn = Pay.class)
class AccountLogic implements Logic<Total, Pay> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Pay pay, Context context) {
    context.emitEvent(new Charged(Rates.roundAmount(pay.amount())));
    %s
    return new Total(total.amount() + pay.amount());
  }
}
@Projection(type = "account", name = "revenue", version = 1)
class RevenueTotals implements Projector<Revenue, Total> {
  public void applyEvent(Revenue event, RecordInfo record, Rows<Total> rows) {
    rows.mergeRow("all", new Total(event.amount()));
  }
  public Total mergeRows(Total left, Total right) { return new Total(left.amount() + right.amount()); }
}"""


def build_version(version):
    fee_class = "record Fee(long amount) implements Revenue {}" if version == 2 else ""
    fee_statement = "context.emitEvent(new Fee(7));" if version == 2 else ""
    return build_nested_release("account%d" % version, SOURCE % (fee_class, version, fee_statement), LIBRARY)


def read_total(cluster):
    """Returns the total and the partitions' errors."""
    for stream_id in STREAM_IDS:
        cluster.call_checked("/v1/projections/revenue/applied/" + stream_id)
    total = cluster.read_rows("revenue")["all"]["amount"]
    partitions = cluster.call_checked("/v1/projections/revenue/rows")["partitions"]
    return total, [partition["error"] for partition in partitions if partition.get("error")]


def reproduce():
    jars = {version: build_version(version) for version in (1, 2, 3)}
    cluster = Cluster(3 if MODE == "split" else 1).start_cluster(1)
    cluster.run_checked("deploy", jars[1])
    cluster.run_checked("deploy", jars[2])
    for stream_id in STREAM_IDS:
        cluster.send_signal(stream_id, "Pay", amount=100)
    cluster.run_checked("rollback", "account")
    cluster.run_checked("deploy", jars[3])
    if not IS_CONTROL:
        library = build_library("next", LIBRARY + " static final int BUILD_NUMBER = 2;")
        log_message(cluster.run_checked(*list_patch_arguments("account", library)))
    for stream_id in STREAM_IDS:
        cluster.send_signal(stream_id, "Pay", amount=100)
    expected = read_total(cluster)
    assert expected == (1712, []), "Expected the total 1712 without errors, found %s" % (expected,)
    if MODE == "restore":
        cluster.run_checked("backup", "create", WORK_DIRECTORY + "/backup")
        cluster.stop_cluster()
        cluster = Cluster(1, "restored", 5).start_cluster(1)
        cluster.run_checked("backup", "restore", WORK_DIRECTORY + "/backup")
    elif MODE == "split":
        log_message(cluster.run_checked("cluster", "split", 1))
    else:
        log_message(cluster.run_checked("projection", "rebuild", "revenue"))
    poll_until(lambda: read_total(cluster) != expected, 10)
    found = read_total(cluster)
    return found == expected, "(total, errors) = %s after the %s" % (expected, MODE), found


run_reproduction(reproduce)
