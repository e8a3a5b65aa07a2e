#!/usr/bin/env python3
"""A finished effect's result parks its workflow, because of a wrong static constant that only the logic reads. Its
class is a field of the request, and has a toString. The fix changes neither the handler nor any toString, but the kept
result is discarded, and the effect runs again.

CONTROL=1 omits the toString.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.nio.file.*;
sealed interface Event {}
record Open() implements Event {}
@Internal record Paid(int receipt) implements Event {}
record Customer(String name) {
  static final java.util.Map<String, Integer> CENTS_PER_POINT = java.util.Map.of("name", %(divisor)d);
  int computePoints(int cents) { return cents / CENTS_PER_POINT.get(name); }
  %(methods)s
}
record Pay(int cents, Customer customer) {}
record State(Customer customer, int receipt, int points) {}
@Effect(type = "claim", name = "pay")
class PayHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) throws Exception {
    Path path = Path.of("%(path)s");
    Files.writeString(path, pay.cents() + "\\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    return new Paid(Files.readAllLines(path).size());
  }
  public Event createFailureEvent(Pay pay, String message) { return new Paid(-1); }
}
@Workflow(type = "claim", version = 1, startsOn = Open.class)
class ClaimLogic implements Logic<State, Event> {
  public State createInitialState() { return new State(new Customer("name"), 0, 0); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Paid paid) {
      return new State(state.customer(), paid.receipt(), state.customer().computePoints(100));
    }
    context.scheduleEffect("pay", new Pay(100, state.customer()));
    return state;
  }
}"""


def reproduce():
    methods = "" if IS_CONTROL else "@Override public String toString() { return name; }"
    parameters = dict(methods=methods, path=WORK_DIRECTORY + "/payments")
    cluster = Cluster().start_cluster()
    cluster.run_checked("deploy", build_jar("faulty", SOURCE % dict(parameters, divisor=0)))
    cluster.send_signal("claim/a", "Open")
    wait_until(lambda: "by zero" in str(cluster.query_workflow("claim/a")), 60, "a parked workflow")
    cluster.run_checked("deploy", build_jar("fixed", SOURCE % dict(parameters, divisor=10)), "--takeover")
    cluster.run_checked("finalize", "claim")
    cluster.run_logged("workflow", "unpark", "claim/a")
    receipt = wait_until(lambda: (cluster.query_workflow("claim/a").get("state") or {}).get("receipt"), 60, "a receipt")
    with open(parameters["path"]) as file:
        found = {"payment_count": len(file.readlines()), "receipt": receipt}
    expected = {"payment_count": 1, "receipt": 1}
    return found == expected, expected, found


run_reproduction(reproduce)
