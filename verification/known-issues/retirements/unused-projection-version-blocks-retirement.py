#!/usr/bin/env python3
"""A ramp with version 3 of a projection is rolled back to the ramp with version 2, before it gets any stream.
Its retirement is refused for other code, although the projection would be rebuilt. The running ramp cannot retire first.

CONTROL=1 fully deploys version 2.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../checkpoints/lib"))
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
  @Schema(name = "Charged", version = %(schema)d) record Charged%(schema)d(long cents) {}
  @Upcaster static Charged upcast(Charged%(schema)d event) { return new Charged(event.cents()); }"""


def build_release(version, factor):
    upcasters = "".join(UPCASTER % {"schema": schema} for schema in range(1, version))
    values = {"logic": version, "schema": version, "factor": factor, "upcaster": upcasters}
    return build_jar("v%d" % version, CHARGE_SOURCE % values)


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", build_release(1, 1))
    second_jar = build_release(2, 1)
    ramp_options = [] if IS_CONTROL else ["--ramp", 50]
    cluster.run_checked("deploy", second_jar, *ramp_options)
    pay_and_wait(cluster, "totals", "order/a", 7)
    faulty_jar = build_release(3, 10)
    cluster.run_checked("deploy", faulty_jar, "--ramp", 1)
    log_message(cluster.run_checked("rollback", "order"))
    log_message(cluster.run_checked("deploy", second_jar, *ramp_options))
    exit_code, _ = cluster.run_logged("release", "retire", compute_release_hash(faulty_jar))
    poll_until(lambda: cluster.read_rows("totals") == {"all": {"cents": 7}}, 10)
    expected, found = (0, {"all": {"cents": 7}}), (exit_code, cluster.read_rows("totals"))
    return found == expected, expected, found


run_reproduction(reproduce)
