#!/usr/bin/env python3
"""A stale branch with another change drops a fix that only added an override, and needs no flag.

CONTROL=1: the fix changes the existing method instead.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Pay(long cents) {}
@Workflow(type = "payment", version = 1, startsOn = Pay.class)
class PaymentLogic implements Logic<Pay, Pay> {
  public Pay applyEvent(Pay state, Pay pay, Context context) { return pay; }
}
class Fee { long getCents() { return %d; } }
class EuroFee extends Fee { %s }
@Projection(type = "payment", name = "fees", version = 1, ignoresStateChanges = true)
class Fees implements Projector<Pay, Long> {
  public void applyEvent(Pay pay, RecordInfo record, Rows<Long> rows) { rows.mergeRow("%s", new EuroFee().getCents()); }
  public Long mergeRows(Long left, Long right) { return left + right; }
}
"""


def test_stale_branch(installation, directory):
    fix = (10, "", "all") if IS_CONTROL else (100, "long getCents() { return 10; }", "all")
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    cluster.run_checked("deploy", build_jar(installation, directory, "faulty", SOURCE % (100, "", "all")))
    cluster.run_checked("deploy", build_jar(installation, directory, "fixed", SOURCE % fix))
    result = cluster.run_command("deploy", build_jar(installation, directory, "branch", SOURCE % (100, "", "total")))
    return "could lose a fix" in result[1], "a refused deploy", "exit status %d" % result[0]


run_case(test_stale_branch)
