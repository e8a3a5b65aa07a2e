#!/usr/bin/env python3
"""A JAR ramps under release 0.2.0. After the upgrade, the deploy of the same JAR that ends the ramp is refused.
Needs the unpacked release 0.2.0 in PREVIOUS_INSTALLATION.

CONTROL=1 omits the upgrade.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../leads/lib"))
from fixture import *

COMMON_SOURCE = """
record Filed(long cents) {}
record Credit(long cents) { long computeRefund() { return cents * %d; } }
"""
LOGIC_SOURCE = """
@Workflow(type = "claim", version = %(version)d, startsOn = Filed.class)
class ClaimLogic%(version)d implements Logic<Filed, Filed>, RefusalHandler<Filed> {
  public Filed applyEvent(Filed state, Filed event, Context context) { return event; }
  public Filed createRefusalEvent(SignalRefusal refusal) {
    return new Filed(refusal.findSignal(Credit.class).orElseThrow().computeRefund());
  }
}
"""


def run_test(installation, directory):
    previous = get_previous_installation()
    logic = [LOGIC_SOURCE % dict(version=version) for version in (1, 2)]
    first_jar = build_jar(previous, directory, "first", COMMON_SOURCE % 2 + logic[0])
    ramping_jar = build_jar(previous, directory, "ramping", COMMON_SOURCE % 3 + "".join(logic))
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(1, previous)
    cluster.run_checked("deploy", first_jar)
    cluster.run_checked("deploy", ramping_jar, "--ramp", 10)
    if not IS_CONTROL:
        cluster.replace_build(0, installation)
    statuses = [cluster.run_command("deploy", ramping_jar, "--ramp", percent)[0] for percent in (0, 100)]
    return statuses == [0, 0], "the exit statuses [0, 0] for --ramp 0 and --ramp 100", statuses


run_case(run_test)
