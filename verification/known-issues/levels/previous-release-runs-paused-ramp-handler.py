#!/usr/bin/env python3
"""At feature level 2, a deploy with --ramp 0 stores a handler supplier that is limited to the ramping version.
A worker of release 0.2.0 ignores the limit, and runs that handler for the streams of an older version.
Needs the unpacked release 0.2.0 in PREVIOUS_INSTALLATION.

CONTROL=1 deploys the ramp before the upgrade.
MODE=permanent deploys version 4 after that return, and then upgrades again and finalizes.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../leads/lib"))
from fixture import *

LOGIC_SOURCE = """
sealed interface Event {}
record Open() implements Event {}
@Internal record Paid(String handler) implements Event {}
record Pay() {}
record State(String handler) {}
@Workflow(type = "claim", version = %d, startsOn = Open.class)
class ClaimLogic implements Logic<State, Event> {
  public State createInitialState() { return new State(""); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Paid paid) return new State(paid.handler());
    %s
    return new State("");
  }
}
"""
HANDLER_SOURCE = """
@Effect(type = "claim", name = "pay")
class PayHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) { return new Paid("handler of version %d"); }
  public Event createFailureEvent(Pay pay, String message) { return new Paid("failure"); }
}
"""


def run_test(installation, directory):
    previous, mode = get_previous_installation(), os.environ.get("MODE")
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(1, previous)

    def deploy_version(version, has_effect, *options):
        source = LOGIC_SOURCE % (version, 'context.scheduleEffect("pay", new Pay());' if has_effect else "")
        source += HANDLER_SOURCE % version if has_effect else ""
        cluster.run_checked("deploy", build_jar(previous, directory, "v%d" % version, source), *options)

    def run_effect(request_id):
        cluster.send_checked("claim/first-version", request_id, "Open", {})
        handler = wait_until(
            lambda: cluster.call_checked("/v1/workflows/claim/first-version")["state"]["handler"], 90, "a result"
        )
        log_message(request_id, handler)
        return handler

    deploy_version(1, True)
    run_effect("before-upgrade")
    deploy_version(2, False)
    if IS_CONTROL:
        deploy_version(3, True, "--ramp", 0)
    cluster.replace_build(0, installation)
    if not IS_CONTROL:
        deploy_version(3, True, "--ramp", 0)
    handlers = [run_effect("after-upgrade")]
    cluster.replace_build(0, previous)
    handlers.append(run_effect("after-return"))
    if mode == "permanent":
        deploy_version(4, False)
        cluster.replace_build(0, installation)
        cluster.run_checked("cluster", "finalize-upgrade")
        handlers.append(run_effect("after-finalization"))
    expected = ["handler of version 1"] * len(handlers)
    return handlers == expected, expected, handlers


run_case(run_test)
