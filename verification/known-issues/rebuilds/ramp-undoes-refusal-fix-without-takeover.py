#!/usr/bin/env python3
"""A JAR adds version 2 and ramps version 3. A second JAR takes version 3 over, with a fix of its code for refused
signals and of a handler. The first JAR still serves version 2, so its deploy undoes the fix without --takeover.

CONTROL=1 omits version 2."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../leads/lib"))
from fixture import *

SOURCE = """
record Filed(long cents) {}
record Credit(long cents) { long computeRefund() { return cents * %(factor)d; } }
@Workflow(type = "claim", version = %(version)d, startsOn = Filed.class)
class ClaimLogic implements Logic<Filed, Filed>, RefusalHandler<Filed> {
  public Filed applyEvent(Filed state, Filed event, Context context) { return event; }
  public Filed createRefusalEvent(SignalRefusal refusal) {
    return new Filed(refusal.findSignal(Credit.class).orElseThrow().computeRefund());
  }
}
record Notify() {}
@Effect(type = "claim", name = "notify")
class NotifyHandler implements EffectHandler<Notify, Filed> {
  public Filed runEffect(Notify request, EffectContext context) { return new Filed(%(factor)d); }
  public Filed createFailureEvent(Notify request, String message) { return new Filed(0); }
}
"""
SECOND_VERSION_SOURCE = """
@Workflow(type = "claim", version = 2, startsOn = Filed.class)
class SecondClaimLogic implements Logic<Filed, Filed> {
  public Filed applyEvent(Filed state, Filed event, Context context) { return event; }
}
"""


def run_test(installation, directory):
    added_source = "" if IS_CONTROL else SECOND_VERSION_SOURCE
    first_jar = build_jar(installation, directory, "first", SOURCE % dict(version=1, factor=2))
    ramping_jar = build_jar(installation, directory, "ramping", SOURCE % dict(version=3, factor=2) + added_source)
    fixed_jar = build_jar(installation, directory, "fixed", SOURCE % dict(version=3, factor=3) + added_source)
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    cluster.run_checked("deploy", first_jar)
    cluster.run_checked("deploy", ramping_jar, "--ramp", 10)
    cluster.run_checked("deploy", fixed_jar, "--ramp", 10, "--takeover")
    exit_status, output = cluster.run_command("deploy", ramping_jar, "--ramp", 50)
    return exit_status != 0 or "claim version 3 stays" in output, "a refusal, or version 3 on the fixed JAR", output


run_case(run_test)
