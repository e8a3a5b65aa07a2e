#!/usr/bin/env python3
"""After --undo-signal, a workflow delivers two signals to one receiver in the opposite order of its steps.

The first signal is decided only by a reapplied step, and the second is still pending. CONTROL=1 omits the wrong signal and the reset.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
sealed interface Event permits Open, Mute, Unmute, SetAddress, Address {}
record Open() implements Event {}
record Mute() implements Event {}
record Unmute() implements Event {}
record SetAddress(String city) implements Event {}
record Address(String city) implements Event {}
record State(boolean muted, List<String> cities) {}
@Workflow(application = "APPLICATION", type = "APPLICATION", version = 1, startsOn = {Open.class, Address.class})
class Party implements Logic<State, Event> {
  public State createInitialState() { return new State(false, new ArrayList<>()); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof SetAddress change) {
      state.cities().add(change.city());
      if (!state.muted()) context.sendSignal("shipment/a", new Address(change.city()));
    }
    if (event instanceof Address address) state.cities().add(address.city());
    return new State(event instanceof Mute || state.muted() && !(event instanceof Unmute), state.cities());
  }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    customer, shipment = [
        build_jar(product_directory, directory, name, SOURCE.replace("APPLICATION", name))
        for name in ("customer", "shipment")
    ]
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, customer)
    send_checked(cluster, "customer/a", "1", "Open")
    if not is_control:
        send_checked(cluster, "customer/a", "2", "Mute")
    send_checked(cluster, "customer/a", "3", "SetAddress", city="Oslo")
    send_checked(cluster, "customer/a", "4", "Unmute")
    # The delivery stays pending until the receiver's type is deployed.
    send_checked(cluster, "customer/a", "5", "SetAddress", city="Paris")
    if not is_control:
        log_message(cluster.run_checked("workflow", "reset", "customer/a", "--undo-signal", "Mute"))
    deploy_checked(cluster, shipment)
    wait_until(lambda: not query_workflow(cluster, "customer/a")["tasks"], 60, "no pending delivery")
    sent, received = [
        query_workflow(cluster, stream_id)["state"]["cities"] for stream_id in ("customer/a", "shipment/a")
    ]
    return "the receiver applies the signals in the sender's order, %s" % sent, received, received == sent


run_reproduction(reproduce)
