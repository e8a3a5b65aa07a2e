#!/usr/bin/env python3
"""`release retire` reports other code for an identical fallback projector that calls a static method of the logic.

Versions 2 and 3 differ only in their version number, and are rolled back. CONTROL=1 omits the call.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../suppliers/lib"))
from accounts import *

HELPER = "static long roundAmount(long amount) { return amount / 5 * 5; }\n  public Total createInitialState"
PROJECTOR_SOURCE = """
@Projection(type = "account", name = "revenue", version = 1)
class RevenueTotals implements Projector<Revenue, Total> {
  public void applyEvent(Revenue event, RecordInfo record, Rows<Total> rows) { rows.mergeRow("all", new Total(%s)); }
  public Total mergeRows(Total left, Total right) { return new Total(left.amount() + right.amount()); }
}"""


def build_version(version):
    fee_class = "record Fee(long amount) implements Revenue {}" if version > 1 else ""
    source = LOGIC_SOURCE % (fee_class, version, "context.emitEvent(new Fee(10));" if version > 1 else "")
    source += PROJECTOR_SOURCE % ("event.amount()" if IS_CONTROL else "AccountLogic.roundAmount(event.amount())")
    return build_jar("version%d" % version, source.replace("public Total createInitialState", HELPER))


def reproduce():
    jars = [build_version(version) for version in (1, 2, 3)]
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", jars[0])
    cluster.run_checked("deploy", jars[1])
    cluster.send_signal("account/1", "Pay", amount=100)
    cluster.run_checked("deploy", jars[2])
    cluster.run_checked("rollback", "account", "--to", 1)
    exit_code, output = cluster.run_command("release", "retire", compute_release_hash(jars[2]))
    return exit_code == 0, "the retirement of version 3", output


run_reproduction(reproduce)
