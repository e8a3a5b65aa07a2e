#!/usr/bin/env python3
"""A takeover that fixes the cause of a parked workflow is reverted as soon as that workflow resumes, every time.

The deployed logic fails on a timer. MODE=rejection (default): it throws context.rejectSignal. MODE=limit: it emits an event above 4 MiB.
CONTROL=1 makes it throw IllegalStateException, which the same takeover and finalization repair.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*;
sealed interface Event permits Open, Deadline {}
record Open() implements Event {}
@Internal record Deadline() implements Event {}
record Report(String text) {}
record Claim(String status) {}
@Workflow(type = "claim", version = 1, startsOn = Open.class)
class ClaimLogic implements Logic<Claim, Event> {
  public Claim applyEvent(Claim claim, Event event, Context context) {
    if (event instanceof Open) {
      context.startTimer("deadline", Duration.ofMillis(100), new Deadline());
      return new Claim("open");
    }
    if (claim.status().equals("open")) { STATEMENT }
    return new Claim("expired");
  }
}
"""
STATEMENTS = dict(
    rejection='throw context.rejectSignal("WRONG_STATE");',
    limit='context.emitEvent(new Report("x".repeat(5 << 20)));',
    control="throw new IllegalStateException();",
)
ATTEMPT_COUNT = 2


def reproduce(product_directory, directory, base_port, is_control):
    faulty = build_jar(
        product_directory,
        directory,
        "faulty",
        SOURCE.replace("STATEMENT", STATEMENTS["control" if is_control else os.environ.get("MODE", "rejection")]),
    )
    fixed = build_jar(product_directory, directory, "fixed", SOURCE.replace("STATEMENT", ""))
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, faulty)
    send_checked(cluster, "claim/a", "1", "Open")
    wait_until(lambda: query_workflow(cluster, "claim/a")["status"] == "PARKED", 30, "a parked workflow")
    for _ in range(ATTEMPT_COUNT):
        log_message("pinlog deploy --takeover:", *cluster.run_command("deploy", fixed, "--takeover"))
        time.sleep(2)
        log_message("pinlog finalize:", *cluster.run_command("finalize", "claim"))
        time.sleep(3)
        workflow = query_workflow(cluster, "claim/a")
        if workflow["state"]["status"] == "expired":
            break
    log_message(cluster.run_checked("release", "history", "claim"))
    return (
        "the workflow resumes, and its timer fires: OPEN, expired",
        "%s, %s" % (workflow["status"], workflow["state"]["status"]),
        workflow["state"]["status"] == "expired",
    )


run_reproduction(reproduce)
