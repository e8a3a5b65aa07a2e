#!/usr/bin/env python3
"""Two withdrawn releases have version 2 of a projection, and the later one fixes it. It takes the whole projection.
`release retire` removes it without comparing the code, so the faulty projector continues its rows.

CONTROL=1 omits the retirement.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from totals import *

CHARGE_SOURCE = """
import io.pinlog.sdk.*;
record Pay(long cents) {}
record Total(long cents) {}
@Schema(name = "Charged", version = %(schema)d) record Charged(long cents) {}
@Workflow(type = "order", version = %(logic)d, startsOn = Pay.class)
class OrderLogic implements Logic<Total, Pay> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Pay pay, Context context) {
    context.emitEvent(new Charged(pay.cents()));
    return total;
  }
}
@Projection(type = "order", name = "totals", version = %(schema)d)
class Totals implements Projector<Charged, Total> {
  public void applyEvent(Charged event, RecordInfo record, Rows<Total> rows) {
    rows.mergeRow("all", new Total(event.cents() * %(factor)d));
  }
  public Total mergeRows(Total left, Total right) { return new Total(left.cents() + right.cents()); }
  %(upcaster)s
}"""
UPCASTER = """
  @Schema(name = "Charged", version = 1) record FirstCharged(long cents) {}
  @Upcaster static Charged upcast(FirstCharged event) { return new Charged(event.cents()); }"""


def reproduce():
    cluster = Cluster(1).start_cluster(1)

    def deploy_version(version, factor):
        values = {"logic": version, "schema": min(version, 2), "factor": factor, "upcaster": UPCASTER * (version > 1)}
        jar = build_jar("v%d" % version, CHARGE_SOURCE % values)
        cluster.run_checked("deploy", jar)
        return jar

    deploy_version(1, 1)
    deploy_version(2, 10)
    cluster.send_signal("order/a", "Pay", cents=0)
    fixed = deploy_version(3, 1)
    cluster.run_logged("rollback", "order", "--to", 1)
    pay_and_wait(cluster, "totals", "order/b", 7)
    assert cluster.read_rows("totals") == {"all": {"cents": 7}}
    if not IS_CONTROL:
        cluster.run_logged("release", "retire", compute_release_hash(fixed))
    pay_and_wait(cluster, "totals", "order/c", 100)
    total = read_keyed_total(cluster)
    return total == 107, 107, total


run_reproduction(reproduce)
