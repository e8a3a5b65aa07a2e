#!/usr/bin/env python3
"""Under release 0.2.0, a takeover is reverted below a later ramp. After the upgrade its handler still runs.
Needs the unpacked release 0.2.0 in PREVIOUS_INSTALLATION.

CONTROL=1 runs the reversal on this build. MODE=version lets the takeover's JAR also add a logic version.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

COMMON_SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Open(boolean diverges) implements Event {}
@Internal record Paid(String handler) implements Event {}
record Pay() {}
record Diverged(String release) {}
record State(String handler) {}
@Effect(type = "claim", name = "pay")
class PayHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) { return new Paid("%s"); }
  public Event createFailureEvent(Pay pay, String message) { return new Paid("failure"); }
}
"""
LOGIC_SOURCE = """
@Workflow(type = "claim", version = %(version)d, startsOn = Open.class)
class ClaimLogic%(version)d implements Logic<State, Event> {
  public State createInitialState() { return new State(""); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Paid paid) return new State(paid.handler());
    if (((Open) event).diverges()) context.emitEvent(new Diverged("%(name)s"));
    else context.scheduleEffect("pay", new Pay());
    return new State("");
  }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    original_product = product_directory if is_control else os.environ["PREVIOUS_INSTALLATION"]
    cluster = start_cluster(original_product, directory, base_port)

    def deploy_release(name, versions, *options):
        source = COMMON_SOURCE % name + "".join(LOGIC_SOURCE % dict(name=name, version=version) for version in versions)
        cluster.run_checked("deploy", build_jar(original_product, directory, name, source), *options)

    def run_effect(request_id):
        signal_data = {"diverges": False}
        wait_until(lambda: cluster.send_signal("claim/a", request_id, "Open", signal_data)[0] == 200, 60, "the signal")
        return wait_until(lambda: query_workflow(cluster, "claim/a")["state"]["handler"], 60, "the effect's result")

    deploy_release("first", [1])
    run_effect("before")
    deploy_release("reverted", [1, 2] if os.environ.get("MODE") == "version" else [1], "--takeover")
    deploy_release("ramped", [3], "--ramp", 10)
    cluster.send_signal("claim/a", "mismatch", "Open", {"diverges": True})
    wait_until(lambda: "mismatch" in cluster.run_checked("release", "history", "claim"), 60, "the reversal")
    cluster.kill_node(0)
    cluster.launcher = product_directory + "/bin/pinlog"
    cluster.start_node(0)
    cluster.wait_until_healthy()
    if not is_control:
        cluster.run_checked("cluster", "finalize-upgrade")
    for attempt in range(20):
        handler = run_effect("after-%d" % attempt)
        if handler == "first":
            break
        time.sleep(1)
    log_message(cluster.run_checked("release", "history", "claim"))
    return "the first handler", "the %s handler" % handler, handler == "first"


run_reproduction(reproduce)
