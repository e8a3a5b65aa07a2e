#!/usr/bin/env python3
"""A wrong Hold cancels the timer that pays a claim, and a later timer fires. --undo-signal Hold applies the later timer
first. With MODE=close (default) that completes the workflow, and the payment's timer is dropped without a message.
With MODE=order the workflow stays open, and gets its timers in reverse order.

CONTROL=1 resets before the later timer fires.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.Duration; import java.util.*;
sealed interface Event {}
record Approve() implements Event {}
record Hold() implements Event {}
@Internal record Pay() implements Event {}
@Internal record Close() implements Event {}
record Claim(String timers) {}
@Workflow(type = "claim", version = 1, startsOn = Approve.class)
class ClaimLogic implements Logic<Claim, Event> {
  public Claim createInitialState() { return new Claim(""); }
  public Claim applyEvent(Claim claim, Event event, Context context) {
    if (event instanceof Approve) {
      context.startTimer("pay", Duration.ofSeconds(5), new Pay());
      context.startTimer("close", Duration.ofSeconds(15), new Close());
    }
    if (event instanceof Hold) context.cancelTimer("pay");
    if (event instanceof Pay) return new Claim(claim.timers() + "pay ");
    if (event instanceof Close) return %s(new Claim(claim.timers() + "close "));
    return claim;
  }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    wrapper = "" if os.environ.get("MODE") == "order" else "context.completeWorkflow"
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "claim", SOURCE % wrapper))
    get_timers = lambda: query_workflow(cluster, "claim/a")["state"]["timers"].split()
    send_checked(cluster, "claim/a", "approve", "Approve")
    send_checked(cluster, "claim/a", "hold", "Hold")
    time.sleep(6)
    assert "pay" not in get_timers(), "Expected Hold before the timer pay"
    if not is_control:
        wait_until(get_timers, 60, "the timer close")
    exit_code, output = cluster.run_command("workflow", "reset", "claim/a", "--undo-signal", "Hold")
    log_message("exit code", exit_code, output)
    wait_until(lambda: "close" in get_timers(), 60, "the timer close")
    time.sleep(3)
    timers = get_timers()
    is_correct = timers == ["pay", "close"] or "CONFLICT" in output
    return "timers ['pay', 'close'], or CONFLICT", "timers %s, exit code %d" % (timers, exit_code), is_correct


run_reproduction(reproduce)
