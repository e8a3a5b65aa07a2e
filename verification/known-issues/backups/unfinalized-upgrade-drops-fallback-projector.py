#!/usr/bin/env python3
"""Below feature level 3, a projection skips the emitted events of a withdrawn version after a higher one starts.

Versions 2 and 3 emit Fee, and their projectors sum it. Both are rolled back, and version 4 has no Fee.
CONTROL=1 finalizes the upgrade from PREVIOUS_INSTALLATION first.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from patching import *

MODE = os.environ.get("MODE", "retire")
SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event { long amount(); }
sealed interface Revenue { long amount(); }
record Pay(long amount) implements Event, Revenue {}
record Total(long amount) {}
%s
@Workflow(type = "account", version = %d, startsOn = Pay.class)
class AccountLogic implements Logic<Total, Event> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Event event, Context context) {
    %s
    return new Total(total.amount() + event.amount());
  }
}
@Projection(type = "account", name = "revenue", version = 1)
class RevenueTotals implements Projector<Revenue, Total> {
  public void applyEvent(Revenue event, RecordInfo record, Rows<Total> rows) {
    rows.mergeRow("all", new Total(event.amount()));
  }
  public Total mergeRows(Total left, Total right) { return new Total(left.amount() + right.amount()); }
}"""
NEW_CLASSES = "record Tip(long amount) implements Event, Revenue {} record Fee(long amount) implements Revenue {}"
NEW_STATEMENT = "if (event instanceof Pay) context.emitEvent(new Fee(7));"


def build_version(version):
    values = (NEW_CLASSES, version, NEW_STATEMENT) if version in (2, 3) else ("", version, "")
    return build_jar("account%d" % version, SOURCE % values)


def send_and_read_total(cluster, event_type):
    cluster.send_signal("account/1", event_type, amount=100)
    cluster.call_checked("/v1/projections/revenue/applied/account/1")
    return cluster.read_rows("revenue")["all"]["amount"]


def reproduce():
    jars = {version: build_version(version) for version in (1, 2, 3, 4)}
    cluster = Cluster(1, product_directory=os.environ["PREVIOUS_INSTALLATION"]).start_cluster(1)
    restart_on_build(cluster, PRODUCT_DIRECTORY)
    if IS_CONTROL:
        cluster.run_checked("cluster", "finalize-upgrade")
    cluster.run_checked("deploy", jars[1])
    cluster.run_checked("deploy", jars[2])
    totals = [send_and_read_total(cluster, "Pay")]
    cluster.run_checked("deploy", jars[3])
    cluster.run_checked("rollback", "account", "--to", 1)
    cluster.run_checked("deploy", jars[4])
    totals.append(send_and_read_total(cluster, "Pay"))
    return totals == [107, 214], "the totals [107, 214]", totals


run_reproduction(reproduce)
