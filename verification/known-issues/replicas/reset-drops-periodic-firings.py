#!/usr/bin/env python3
"""A periodic timer adds interest each second until the timer mature ends it. A wrong Mute cancels only an earlier
reminder. --undo-signal Mute succeeds, and drops every firing of the periodic timer except the first.

CONTROL=1 sends a Mute that cancels no timer.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*;
sealed interface Event {}
record Open() implements Event {}
record Mute(boolean cancelsReminder) implements Event {}
@Internal record Remind() implements Event {}
@Internal record Accrue() implements Event {}
@Internal record Mature() implements Event {}
record Deposit(int interestCents, boolean matured) {}
@Workflow(type = "deposit", version = 1, startsOn = Open.class)
class DepositLogic implements Logic<Deposit, Event> {
  public Deposit createInitialState() { return new Deposit(0, false); }
  public Deposit applyEvent(Deposit deposit, Event event, Context context) {
    if (event instanceof Open) {
      context.startTimer("remind", Duration.ofSeconds(4), new Remind());
      context.startTimer("accrue", Duration.ofSeconds(5), new Accrue());
      context.startTimer("mature", Duration.ofSeconds(15), new Mature());
    }
    if (event instanceof Mute mute && mute.cancelsReminder()) context.cancelTimer("remind");
    if (event instanceof Accrue) {
      context.startTimer("accrue", Duration.ofSeconds(1), new Accrue());
      return new Deposit(deposit.interestCents() + 100, false);
    }
    if (event instanceof Mature) {
      context.cancelTimer("accrue");
      return new Deposit(deposit.interestCents(), true);
    }
    return deposit;
  }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "deposit", SOURCE))
    get_state = lambda: query_workflow(cluster, "deposit/a")["state"]
    send_checked(cluster, "deposit/a", "open", "Open")
    send_checked(cluster, "deposit/a", "mute", "Mute", cancelsReminder=not is_control)
    wait_until(lambda: get_state()["matured"], 60, "the timer mature")
    expected_cents = get_state()["interestCents"]
    assert expected_cents > 100, "Expected several firings of accrue, found %d cents" % expected_cents
    exit_code, output = cluster.run_command("workflow", "reset", "deposit/a", "--undo-signal", "Mute")
    log_message("exit code", exit_code, output)
    assert exit_code == 0 or "CONFLICT" in output, "Expected exit code 0 or CONFLICT"
    wait_until(lambda: get_state()["matured"], 60, "the timer mature after the reset")
    cents = get_state()["interestCents"]
    return "%d cents" % expected_cents, "%d cents, exit code %d" % (cents, exit_code), cents == expected_cents


run_reproduction(reproduce)
