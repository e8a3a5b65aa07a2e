#!/usr/bin/env python3
"""An effect's result parks its workflow. A deploy fixes the request's toString, which only the JDK calls, but the kept
result is applied again, and the effect does not run.

CONTROL=1 lets the handler call the faulty method itself.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Open() implements Event {}
@Internal record Paid(String reference) implements Event {}
record Pay() {
  String formatReference() { return "%s"; }
  @Override public String toString() { return formatReference(); }
}
record State(String reference) {}
@Effect(type = "claim", name = "pay")
class PayHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) { return new Paid(%s); }
  public Event createFailureEvent(Pay pay, String message) { return new Paid("failure"); }
}
@Workflow(type = "claim", version = 1, startsOn = Open.class)
class ClaimLogic implements Logic<State, Event> {
  public State createInitialState() { return new State(""); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Paid paid) {
      if (paid.reference().equals("faulty")) throw new IllegalStateException("Expected a valid reference");
      return new State(paid.reference());
    }
    context.scheduleEffect("pay", new Pay());
    return state;
  }
}"""


def reproduce():
    expression = "pay.formatReference()" if IS_CONTROL else "String.valueOf(pay)"
    cluster = Cluster().start_cluster()
    cluster.run_checked("deploy", build_jar("faulty", SOURCE % ("faulty", expression)))
    cluster.send_signal("claim/a", "Open")
    wait_until(lambda: "valid reference" in str(cluster.query_workflow("claim/a")), 60, "a parked workflow")
    cluster.run_checked("deploy", build_jar("fixed", SOURCE % ("fixed", expression)), "--takeover")
    cluster.run_logged("workflow", "unpark", "claim/a")
    is_fixed = poll_until(lambda: cluster.query_workflow("claim/a").get("state") == {"reference": "fixed"}, 30)
    return is_fixed, "the fixed reference", cluster.query_workflow("claim/a")


run_reproduction(reproduce)
