#!/usr/bin/env python3
"""A wrong Mute cancels a reminder. Deliver, which also cancels it, arrives after its due time. After --undo-signal Mute
the reminder never fires, although it would have preceded Deliver.

CONTROL=1 sends a Deliver that cancels no timer."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*;
sealed interface Event {}
record Open() implements Event {}
record Mute() implements Event {}
record Deliver(boolean cancelsReminder) implements Event {}
@Internal record Remind() implements Event {}
record Shipment(boolean reminded) {}
@Workflow(type = "shipment", version = 1, startsOn = Open.class)
class ShipmentLogic implements Logic<Shipment, Event> {
  public Shipment createInitialState() { return new Shipment(false); }
  public Shipment applyEvent(Shipment shipment, Event event, Context context) {
    if (event instanceof Open) context.startTimer("remind", Duration.ofSeconds(3), new Remind());
    if (event instanceof Mute || event instanceof Deliver deliver && deliver.cancelsReminder()) context.cancelTimer("remind");
    return new Shipment(shipment.reminded() || event instanceof Remind);
  }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "shipment", SOURCE))
    get_state = lambda: query_workflow(cluster, "shipment/a")["state"]
    send_checked(cluster, "shipment/a", "open", "Open")
    send_checked(cluster, "shipment/a", "mute", "Mute")
    time.sleep(5)
    assert not get_state()["reminded"], "Expected Mute to cancel the reminder"
    send_checked(cluster, "shipment/a", "deliver", "Deliver", cancelsReminder=not is_control)
    log_message(cluster.run_checked("workflow", "reset", "shipment/a", "--undo-signal", "Mute"))
    time.sleep(5)
    state = get_state()
    return "the reminder", state, state["reminded"]


run_reproduction(reproduce)
