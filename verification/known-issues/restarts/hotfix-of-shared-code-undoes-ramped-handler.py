#!/usr/bin/env python3
"""Version 2 ramps with a handler's fix and a new constant of an enum that it uses. A hotfix backports the
constant, and leaves the handler's class file unchanged. The workflows of version 2 then run the faulty handler again.

CONTROL=1 lets the hotfix change only the logic.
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
  public Event createFailureEvent(Pay pay, String message) { return new Paid("failure " + Currency.EUR.name()); }
}
@Workflow(type = "claim", version = %(version)d, startsOn = Open.class)
class ClaimLogic implements Logic<State, Event> {
  public State createInitialState() { return new State(""); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Paid paid) return new State(paid.handler());
    %(statement)s
    context.scheduleEffect("pay", new Pay());
    return new State("");
  }
}
"""


def read_handler_class(jar_path):
    with zipfile.ZipFile(jar_path) as archive:
        return archive.read("PayHandler.class")


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)

    def deploy_release(name, version, handler, *options, statement="", currencies="EUR"):
        source = SOURCE % dict(version=version, handler=handler, statement=statement, currencies=currencies)
        jar_path = build_jar(product_directory, directory, name, source)
        log_message(cluster.run_checked("deploy", jar_path, *options))
        return jar_path

    def run_effect(stream_id, request_id):
        """Returns the stream's logic version, and the handler that has run its effect."""
        version = send_checked(cluster, stream_id, request_id, "Open")["logicVersion"]
        return version, wait_until(lambda: query_workflow(cluster, stream_id)["state"]["handler"], 60, "a result")

    first_path = deploy_release("first", 1, "faulty")
    deploy_release("ramped", 2, "fixed", "--ramp", 50, currencies="EUR, USD")
    stream_ids = ("claim/%d" % index for index in range(100))
    stream_id = next(stream_id for stream_id in stream_ids if run_effect(stream_id, "before") == (2, "fixed"))
    hotfix_path = deploy_release(
        "hotfix",
        1,
        "faulty",
        "--takeover",
        statement="if (!(event instanceof Open)) return state;",
        currencies="EUR" if is_control else "EUR, USD",
    )
    assert read_handler_class(hotfix_path) == read_handler_class(first_path), "Expected an equal PayHandler.class"
    handler = run_effect(stream_id, "after")[1]
    return "the fixed handler", "the %s handler" % handler, handler == "fixed"


run_reproduction(reproduce)
