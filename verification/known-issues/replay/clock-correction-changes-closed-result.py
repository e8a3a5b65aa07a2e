#!/usr/bin/env python3
"""The result of a closed, diverged workflow must not depend on clocks (DEP5, DEP7; known row K6).

The clock is ten minutes ahead while release F completes a claim, and is then corrected. F is rolled back. B and C
reproduce its decisions, compute another result, and take over without a finalization between them. CONTROL=1 keeps the clock correct.
Needs libfaketime.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *

SOURCE = """
record Approve(long cents) {}
record Paid(long cents) {}
record Claim(long cents) {}
@Workflow(type = "claim", version = 1, startsOn = Approve.class)
class ClaimLogic implements Logic<Claim, Approve> {
  public Claim applyEvent(Claim claim, Approve approve, Context context) {
    context.emitEvent(new Paid(PAID));
    return context.completeWorkflow(new Claim(RESULT));
  }
}
"""
RELEASES = {
    "a": ("approve.cents()", "approve.cents()"),
    "f": ("approve.cents() - 1", "approve.cents()"),
    "b": ("approve.cents() - 1", "555"),
    "c": ("-1 + approve.cents()", "555"),
}


def test_clock_correction(installation, directory):
    jars = build_jars(
        installation,
        directory,
        {name: SOURCE.replace("PAID", paid).replace("RESULT", result) for name, (paid, result) in RELEASES.items()},
    )
    cluster = Cluster(installation, directory + "/cluster")
    if not IS_CONTROL:
        cluster.node_environments[0] = {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME": "+10m",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
    cluster.create_cluster()
    cluster.run_checked("deploy", jars["a"])
    cluster.run_checked("deploy", jars["f"], "--takeover")
    cluster.run_checked("finalize", "claim")
    cluster.send_checked("claim/a", "Approve", {"cents": 13})
    cluster.node_environments.clear()
    cluster.restart_nodes()
    cluster.run_checked("rollback", "claim")
    expected = cluster.query_workflow("claim/a")["state"]
    cluster.run_checked("deploy", jars["b"], "--takeover")
    cluster.run_checked("deploy", jars["c"], "--takeover")
    results = [cluster.query_workflow("claim/a")["state"]]
    exit_status, _ = cluster.run_command("finalize", "claim")
    results.append(cluster.query_workflow("claim/a")["state"])
    return (
        results == [expected] * 2,
        "%s before and after the finalization" % expected,
        "%s; finalize exited with %d" % (results, exit_status),
    )


run_case(test_clock_correction)
