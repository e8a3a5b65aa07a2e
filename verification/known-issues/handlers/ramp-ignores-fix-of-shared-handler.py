#!/usr/bin/env python3
"""A ramping JAR adds the type refund, which shares the handler of claim. A second ramping JAR fixes that handler and
takes refund over, but refund's workflows still run the faulty handler.

CONTROL=1 deploys the fix without --ramp.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

COMMON_SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Open() implements Event {}
@Internal record Paid(String handler) implements Event {}
record Pay() {}
record State(String handler) {}
@Effect(type = "claim", name = "pay")
class PayHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) { return new Paid("%s"); }
  public Event createFailureEvent(Pay pay, String message) { return new Paid("failure"); }
}
"""
TYPE_SOURCE = """
@Workflow(application = "claims", type = "%(type)s", version = %(version)d, startsOn = Open.class)
class %(type)sLogic implements Logic<State, Event> {
  public State createInitialState() { return new State(""); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Paid paid) return new State(paid.handler());
    context.scheduleEffect("pay", new Pay());
    return new State("");
  }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)

    def deploy_release(handler, versions, *options):
        source = COMMON_SOURCE % handler
        source += "".join(TYPE_SOURCE % dict(type=name, version=version) for name, version in versions.items())
        log_message(cluster.run_checked("deploy", build_jar(product_directory, directory, handler, source), *options))

    def run_effect(request_id):
        send_checked(cluster, "refund/a", request_id, "Open")
        return wait_until(lambda: query_workflow(cluster, "refund/a")["state"]["handler"], 60, "the effect's result")

    deploy_release("first", dict(claim=1))
    deploy_release("second", dict(claim=2, refund=1), "--ramp", 10)
    log_message("Handler before the fix:", run_effect("before"))
    deploy_release("fixed", dict(claim=2, refund=1), *([] if is_control else ["--ramp", 10]))
    handler = run_effect("after")
    return "the fixed handler", "the %s handler" % handler, handler == "fixed"


run_reproduction(reproduce)
