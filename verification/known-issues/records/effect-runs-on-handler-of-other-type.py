#!/usr/bin/env python3
"""The effect of an old workflow runs on the handler of another stream type that reuses its name in a later release.

CONTROL=1 gives the later handler another name.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
sealed interface Event permits Open, Settle, Transferred {}
record Open() implements Event {}
record Settle() implements Event {}
@Internal record Transferred(String description) implements Event {}
record Transfer(long cents) {}
record Entries(List<String> entries) {}
@Workflow(application = "freight", type = "TYPE", version = 1, startsOn = Open.class)
class Workflow1 implements Logic<Entries, Event> {
  public Entries createInitialState() { return new Entries(new ArrayList<>()); }
  public Entries applyEvent(Entries state, Event event, Context context) {
    if (event instanceof Settle) context.scheduleEffect("NAME", new Transfer(100));
    if (event instanceof Transferred result) state.entries().add(result.description());
    return state;
  }
}
@Effect(type = "TYPE", name = "NAME")
class Handler implements EffectHandler<Transfer, Transferred> {
  public Transferred runEffect(Transfer transfer, EffectContext context) { return new Transferred("ACTION " + transfer.cents()); }
  public Transferred createFailureEvent(Transfer transfer, String message) { return new Transferred("failed"); }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    claims, shipments = [
        build_jar(
            product_directory,
            directory,
            stream_type,
            SOURCE.replace("TYPE", stream_type).replace("NAME", name).replace("ACTION", action),
        )
        for stream_type, name, action in [
            ("claim", "settle", "paid"),
            ("shipment", "charge" if is_control else "settle", "charged"),
        ]
    ]
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, claims)
    send_checked(cluster, "claim/a", "1", "Open")
    log_message("Deploy of the shipment release:", *cluster.run_command("deploy", shipments))
    send_checked(cluster, "claim/a", "2", "Settle")
    entries = wait_until(lambda: query_workflow(cluster, "claim/a")["state"]["entries"], 30, "the result of the effect")
    return "the claim's own handler runs: ['paid 100']", entries, entries == ["paid 100"]


run_reproduction(reproduce)
