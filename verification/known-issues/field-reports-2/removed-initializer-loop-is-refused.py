#!/usr/bin/env python3
"""A deploy adds a set and the loop that fills it. Their removal is refused as a stale change of the next field.

CONTROL=1 declares them after that field.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *

SOURCE = """
record Pay(long cents) {}

@Workflow(type = "payment", version = 1, startsOn = Pay.class)
class PaymentLogic implements Logic<Pay, Pay> {
  public Pay applyEvent(Pay state, Pay event, Context context) { return event; }
}

@Effect(type = "payment", name = "charge")
class ChargeHandler implements EffectHandler<Pay, Pay> {
  %s
  public Pay runEffect(Pay pay, EffectContext context) { return new Pay(FEE + %s); }
  public Pay createFailureEvent(Pay pay, String message) { return pay; }
}
"""
FEE = "static final Long FEE = 1L;"
DAYS = "static final Set<Integer> DAYS = new HashSet<>(); static { for (int day = 0; day < 5; day++) DAYS.add(day); }"


def run_test(installation, work_directory):
    cluster = Cluster(installation, work_directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    fields = FEE + DAYS if IS_CONTROL else DAYS + FEE
    cluster.run_checked("deploy", build_jar(installation, work_directory, "first", SOURCE % (FEE, "1")))
    cluster.run_checked("deploy", build_jar(installation, work_directory, "added", SOURCE % (fields, "DAYS.size()")))
    jar = build_jar(installation, work_directory, "removed", SOURCE % (FEE, "2"))
    exit_status, output = cluster.run_command("deploy", jar)
    if exit_status != 0 and "could lose a fix" not in output:
        raise RuntimeError("pinlog deploy: expected success or a stale branch, found " + output)
    return exit_status == 0, "exit status 0", "exit status %d" % exit_status


run_case(run_test)
