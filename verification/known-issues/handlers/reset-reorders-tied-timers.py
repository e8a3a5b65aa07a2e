#!/usr/bin/env python3
"""The timers pay and close have one due time, and pay starts first. A wrong Edit starts pay again with that due time, so
close fires first. --undo-signal Edit succeeds, but applies close before pay.

CONTROL=1 lets Edit start pay 1 ms later.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*;
sealed interface Event {}
record Approve() implements Event {}
record Edit(int delayMs) implements Event {}
@Internal record Pay() implements Event {}
@Internal record Close() implements Event {}
record Claim(long deadlineMs, String timers) {}
@Workflow(type = "claim", version = 1, startsOn = Approve.class)
class ClaimLogic implements Logic<Claim, Event> {
  public Claim createInitialState() { return new Claim(0, ""); }
  public Claim applyEvent(Claim claim, Event event, Context context) {
    long timeMs = context.getTime().toEpochMilli();
    if (event instanceof Approve) {
      context.startTimer("pay", Duration.ofSeconds(5), new Pay());
      context.startTimer("close", Duration.ofSeconds(5), new Close());
      return new Claim(timeMs + 5000, "");
    }
    if (event instanceof Edit edit) {
      context.startTimer("pay", Duration.ofMillis(claim.deadlineMs() - timeMs + edit.delayMs()), new Pay());
      return claim;
    }
    if (event instanceof Pay) return new Claim(claim.deadlineMs(), claim.timers() + "pay ");
    return new Claim(claim.deadlineMs(), claim.timers() + "close ");
  }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "claim", SOURCE))
    get_timers = lambda key: query_workflow(cluster, "claim/" + key)["state"]["timers"].split()
    send_checked(cluster, "claim/unedited", "approve", "Approve")
    send_checked(cluster, "claim/edited", "approve", "Approve")
    send_checked(cluster, "claim/edited", "edit", "Edit", delayMs=int(is_control))
    wait_until(lambda: all(len(get_timers(key)) == 2 for key in ["edited", "unedited"]), 60, "both timers")
    assert get_timers("unedited") == ["pay", "close"], "Expected pay before close without Edit"
    assert get_timers("edited") == ["close", "pay"], "Expected close before pay after Edit"
    exit_code, output = cluster.run_command("workflow", "reset", "claim/edited", "--undo-signal", "Edit")
    log_message("exit code", exit_code, output)
    wait_until(lambda: len(get_timers("edited")) == 2, 60, "both timers")
    timers = get_timers("edited")
    is_correct = timers == ["pay", "close"] or "CONFLICT" in output
    return "timers ['pay', 'close'], or CONFLICT", "timers %s, exit code %d" % (timers, exit_code), is_correct


run_reproduction(reproduce)
