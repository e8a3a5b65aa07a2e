#!/usr/bin/env python3
"""Two workflows of one application have histories that never replayed. After a restart of all nodes on this build, no
worker attaches, so another application is unavailable too. Needs the unpacked release 0.2.0 in PREVIOUS_INSTALLATION.

CONTROL=1 creates only one such workflow. NODE_COUNT defaults to 1. MODE=rolling restarts one node at a time.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../leads/lib"))
from fixture import *

SOURCE = """
sealed interface Event {}
final class Open implements Event {}
record Opened(String description) {}
record State(int count) {}
@Workflow(type = "%s", version = 1, startsOn = Open.class)
class CountLogic implements Logic<State, Event> {
  public State createInitialState() { return new State(0); }
  public State applyEvent(State state, Event event, Context context) {
    context.emitEvent(new Opened("Received " + %s));
    return new State(state.count() + 1);
  }
}"""
READY_TIMEOUT_SECONDS = 150


def run_test(installation, directory):
    previous_installation = os.environ["PREVIOUS_INSTALLATION"]
    node_count = int(os.environ.get("NODE_COUNT", 1))
    cluster = Cluster(previous_installation, directory + "/cluster", BASE_PORT, node_count).create_cluster(1)
    for name, expression in (("audit", "event"), ("order", '"Open"')):
        cluster.run_checked("deploy", build_jar(previous_installation, directory, name, SOURCE % (name, expression)))
    for stream_id in ["order/a", "audit/a"] + ([] if IS_CONTROL else ["audit/b"]):
        cluster.send_checked(stream_id, "before", "Open", {})
    if os.environ.get("MODE") == "rolling":
        for index in range(node_count):
            cluster.replace_build(index, installation)
    else:
        cluster.stop_nodes()
        cluster.start_nodes(installation)
    is_ready = poll_until(lambda: send_request(cluster.ports[0], "/health/ready")[0] == 200, READY_TIMEOUT_SECONDS)
    log_message("The node is ready:", bool(is_ready))
    with open(cluster.directory + "/node0.log") as log_file:
        log_message("".join(line[:300] + "\n" for line in log_file if "RuntimeCheck" in line))
    response = cluster.send_signal("order/a", "after", "Open", {})
    return "code" not in response, "order/a accepts a signal", response


run_case(run_test)
