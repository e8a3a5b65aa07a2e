#!/usr/bin/env python3
"""A ramping JAR has a handler's fix. After `--ramp 0` pauses the ramp, its workflows run the older, faulty handler.

CONTROL=1 passes `--ramp 1`.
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
"""
TYPE_SOURCE = """
@Workflow(application = "claims", type = "%(type)s", version = %(version)d, startsOn = Open.class)
class %(type)sLogic implements Logic<State, Event> {
  public State createInitialState() { return new State(""); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Paid paid) return new State(paid.handler());
    context.scheduleEffect("pay-%(type)s", new Pay());
    return new State("");
  }
}
@Effect(type = "%(type)s", name = "pay-%(type)s")
class %(type)sHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) { return new Paid("%(handler)s"); }
  public Event createFailureEvent(Pay pay, String message) { return new Paid("failure"); }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    def build_release(name, version, handler):
        source = COMMON_SOURCE + TYPE_SOURCE % dict(type="claim", version=version, handler=handler)
        return build_jar(product_directory, directory, name, source)

    def deploy_release(*arguments):
        log_message(cluster.run_checked("deploy", *arguments))

    def run_effect(stream_id, request_id):
        """Returns the stream's logic version, and the handler that has run its effect."""
        version = send_checked(cluster, stream_id, request_id, "Open")["logicVersion"]
        get_handler = lambda: query_workflow(cluster, stream_id)["state"]["handler"]
        return version, wait_until(get_handler, 60, "the effect's result")

    cluster = start_cluster(product_directory, directory, base_port)
    deploy_release(build_release("first", 1, "faulty"))
    jar_path = build_release("fixed", 2, "fixed")
    deploy_release(jar_path, "--ramp", 50)
    stream_ids = ("claim/%d" % index for index in range(100))
    stream_id = next(stream_id for stream_id in stream_ids if run_effect(stream_id, "first") == (2, "fixed"))
    deploy_release(jar_path, "--ramp", 1 if is_control else 0)
    handler = run_effect(stream_id, "second")[1]
    return "the fixed handler", "the %s handler" % handler, handler == "fixed"


run_reproduction(reproduce)
