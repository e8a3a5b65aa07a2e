#!/usr/bin/env python3
"""A handler's hotfix does not reach a ramping version that has not changed the handler's class file.

MODE=helper (default): the handler calls a static method of the logic, and version 2 changes only its version number.
MODE=enum: version 2 adds a constant to an enum that the handler uses.
CONTROL=1 uses neither the method nor the new constant.
"""
import os, sys, zipfile

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Open() implements Event {}
@Internal record Paid(String handler) implements Event {}
enum Currency { %(currencies)s }
record Pay() {}
record State(String handler) {}
@Effect(type = "claim", name = "pay")
class PayHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) { return new Paid("%(handler)s"); }
  public Event createFailureEvent(Pay pay, String message) { return new Paid(%(failure)s); }
}
@Workflow(type = "claim", version = %(version)d, startsOn = Open.class)
class ClaimLogic implements Logic<State, Event> {
  static String formatFailure(String message) { return "failure " + message; }
  public State createInitialState() { return new State(""); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Paid paid) return new State(paid.handler());
    context.scheduleEffect("pay", new Pay());
    return new State("");
  }
}
"""


def read_handler_class(jar_path):
    with zipfile.ZipFile(jar_path) as archive:
        return archive.read("PayHandler.class")


def reproduce(product_directory, directory, base_port, is_control):
    mode = "control" if is_control else os.environ.get("MODE", "helper")
    failure = "ClaimLogic.formatFailure(message)" if mode == "helper" else "Currency.EUR.name()"
    cluster = start_cluster(product_directory, directory, base_port)

    def deploy_release(name, version, handler, *options, currencies="EUR"):
        source = SOURCE % dict(version=version, handler=handler, failure=failure, currencies=currencies)
        jar_path = build_jar(product_directory, directory, name, source)
        log_message(cluster.run_checked("deploy", jar_path, *options))
        return jar_path

    first_path = deploy_release("first", 1, "faulty")
    ramped_path = deploy_release(
        "ramped", 2, "faulty", "--ramp", 90, currencies="EUR, USD" if mode == "enum" else "EUR"
    )
    assert read_handler_class(ramped_path) == read_handler_class(first_path), "Expected an equal PayHandler.class"
    deploy_release("hotfix", 1, "fixed")
    stream_ids = ("claim/%d" % index for index in range(100))
    stream_id = next(key for key in stream_ids if send_checked(cluster, key, "open", "Open")["logicVersion"] == 2)
    handler = wait_until(lambda: query_workflow(cluster, stream_id)["state"]["handler"], 60, "a result")
    return "the fixed handler", "the %s handler" % handler, handler == "fixed"


run_reproduction(reproduce)
