#!/usr/bin/env python3
"""docs/http-api.md lets `+` stay unencoded in a stream ID, but the `prefix`, `sender` and `receiver` filters read it as a space.

With CONTROL=1 the filters have %2B instead.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *
from reproduction import *

SOURCE = """
import io.pinlog.sdk.*;
record Forward(String receiver) {}
record Unknown(long amount) {}
record State(long count) {}
@Workflow(type = "phone", version = 1, startsOn = Forward.class)
class PhoneLogic implements Logic<State, Forward> {
  public State createInitialState() { return new State(0); }
  public State applyEvent(State state, Forward forward, Context context) {
    context.sendSignal(forward.receiver(), new Unknown(1));
    return new State(state.count() + 1);
  }
}"""
SENDER, RECEIVER = "phone/+15550100", "undeployed/+15550199"


def reproduce(product_directory):
    directory = create_work_directory("plus")
    cluster = Cluster(product_directory, directory, BASE_PORT, node_count=1).start_cluster(1)
    cluster.run_checked("deploy", build_jar(product_directory, directory, "phone", SOURCE))
    require_success(cluster.send_signal(SENDER, "first", "Forward", {"receiver": RECEIVER}))
    wait_until(lambda: require_success(cluster.call_api("/v1/deliveries"))["deliveries"], 30, "a pending delivery")
    counts = {}
    for collection, query in (
        ("workflows", "prefix=" + SENDER),
        ("deliveries", "sender=" + SENDER),
        ("deliveries", "receiver=" + RECEIVER),
    ):
        path = "/v1/%s?%s" % (collection, query.replace("+", "%2B") if CONTROL else query)
        status, page = cluster.call_api(path)
        counts[path] = len(page[collection]) if status == 200 else page["code"]
    return (
        all(count in (1, "INVALID_ARGUMENT") for count in counts.values()),
        "1 item in each listing, or INVALID_ARGUMENT",
        counts,
    )


run_reproduction(reproduce)
