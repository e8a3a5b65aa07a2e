#!/usr/bin/env python3
"""A charge succeeds, and the step of its result throws, which parks the order. A reset then discards the charge. The
cluster lists it as finished and not undone; the RESET record of WorkflowTester lists nothing.

CONTROL=1 uses a step that does not throw."""
import os, re, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from comparison import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Open() implements Event {}
record Place() implements Event {}
@Internal record Charged() implements Event {}
record Charge() {}
record Order() {}
@Workflow(type = "order", version = 1, startsOn = Open.class)
class OrderLogic implements Logic<Order, Event> {
  public Order applyEvent(Order order, Event event, Context context) {
    if (event instanceof Charged) { %s }
    if (event instanceof Place) context.scheduleEffect("charge", new Charge());
    return new Order();
  }
}
@Effect(type = "order", name = "charge")
class ChargeHandler implements EffectHandler<Charge, Charged> {
  public Charged runEffect(Charge charge, EffectContext context) { return new Charged(); }
  public Charged createFailureEvent(Charge charge, String error) { return null; }
}"""
STATEMENTS = """
tester.sendSignal("order/1", "Open", 1, "{}");
tester.sendSignal("order/1", "Place", 1, "{}");
runTasks(tester);
tester.resetWorkflow("order/1", 0).getReset().getIrreversibleTaskIdsList()
    .forEach(taskId -> System.out.println('"' + taskId + '"'));"""


def compare_resets(product_directory):
    fixture = Fixture(product_directory, [SOURCE % ("" if CONTROL else 'throw new IllegalStateException("defect");')])
    cluster = fixture.cluster
    for event_type in ("Open", "Place"):
        require_success(cluster.send_signal("order/1", event_type, event_type, {}))
    fixture.wait_for_outcome("order/1", 3)
    time.sleep(2)  # The result is stored after the parking.
    output = cluster.run_checked("workflow", "reset", "order/1", "--to", 0)
    expected = sorted(set(re.findall(r"not undone: \W*(effect:\d+:\d+)", output)))
    found = fixture.run_tester(STATEMENTS)
    assert expected, "Expected a finished effect in the output: " + output
    return found == expected, "the cluster's finished tasks, %s" % expected, found


run_reproduction(compare_resets)
