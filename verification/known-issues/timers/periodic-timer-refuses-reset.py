#!/usr/bin/env python3
"""A wrong Mute cancels a reminder, and an unrelated periodic timer fires after the reminder's due time. --undo-signal Mute
is refused. --exact, which the message advises, deletes the periodic timer, so it never fires again.

MODE=position resets with --to 0. CONTROL=1 sends a Mute that cancels no timer."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

TARGET = ["--to", 0] if os.environ.get("MODE") == "position" else ["--undo-signal", "Mute"]
SOURCE = """
import io.pinlog.sdk.*; import java.time.*;
sealed interface Event {}
record Open() implements Event {}
record Mute(boolean cancelsReminder) implements Event {}
@Internal record Remind() implements Event {}
@Internal record Poll() implements Event {}
record Shipment(boolean reminded, int pollCount) {}
@Workflow(type = "shipment", version = 1, startsOn = Open.class)
class ShipmentLogic implements Logic<Shipment, Event> {
  public Shipment createInitialState() { return new Shipment(false, 0); }
  public Shipment applyEvent(Shipment shipment, Event event, Context context) {
    if (event instanceof Open) context.startTimer("remind", Duration.ofSeconds(3), new Remind());
    if (event instanceof Open || event instanceof Poll) context.startTimer("poll", Duration.ofSeconds(4), new Poll());
    if (event instanceof Mute mute && mute.cancelsReminder()) context.cancelTimer("remind");
    return new Shipment(
        shipment.reminded() || event instanceof Remind, shipment.pollCount() + (event instanceof Poll ? 1 : 0));
  }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "shipment", SOURCE))
    get_state = lambda: query_workflow(cluster, "shipment/a")["state"]
    send_checked(cluster, "shipment/a", "open", "Open")
    send_checked(cluster, "shipment/a", "mute", "Mute", cancelsReminder=not is_control)
    wait_until(lambda: get_state()["pollCount"] > 0, 60, "the timer poll")
    exit_code, output = cluster.run_command("workflow", "reset", "shipment/a", *TARGET)
    log_message("exit code", exit_code, output)
    if exit_code != 0:
        assert "--exact" in output, "Expected exit code 0, or the advice to use --exact"
        log_message(cluster.run_checked("workflow", "reset", "shipment/a", *TARGET, "--exact"))
    poll_count = get_state()["pollCount"]
    time.sleep(12)
    state = get_state()
    is_correct = state["reminded"] and state["pollCount"] > poll_count
    return "the reminder, and a pollCount above %d" % poll_count, state, is_correct


run_reproduction(reproduce)
