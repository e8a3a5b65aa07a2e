#!/usr/bin/env python3
"""A charge succeeds, and the step of its result throws, which parks the order. The order then migrates to a fix. The
cluster applies the kept result; WorkflowTester runs the effect again, and applies the second result.

CONTROL=1 uses a step that does not throw."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from comparison import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Place(String markerPath) implements Event {}
@Internal record Charged(String status) implements Event {}
record Charge(String markerPath) {}
record Order(String status) {}
@Workflow(type = "order", version = %d, startsOn = Place.class)
class OrderLogic implements Logic<Order, Event> {
  public Order applyEvent(Order order, Event event, Context context) {
    if (event instanceof Charged charged) { %s }
    context.scheduleEffect("charge", new Charge(((Place) event).markerPath()));
    return new Order("PLACED");
  }
  %s
}
@Effect(type = "order", name = "charge")
class ChargeHandler implements EffectHandler<Charge, Charged> {
  public Charged runEffect(Charge charge, EffectContext context) throws Exception {
    return new Charged(new java.io.File(charge.markerPath()).createNewFile() ? "PAID" : "DECLINED");
  }
  public Charged createFailureEvent(Charge charge, String error) { return new Charged("FAILED"); }
}"""
STEP = "return new Order(charged.status());"
SOURCES = [
    SOURCE % (1, STEP if CONTROL else 'throw new IllegalStateException("defect in the step of Charged");', ""),
    SOURCE % (2, STEP, "@Migration(from = 1) static Order migrateState(Order old) { return old; }"),
]
STATEMENTS = """
tester.sendSignal("order/1", "Place", 1, %s);
runTasks(tester);
tester.deployRelease(second);
tester.migrateWorkflow("order/1", 2);
tester.runDueTasks();
System.out.println(tester.getStateJson("order/1"));"""


def compare_states(product_directory):
    fixture = Fixture(product_directory, SOURCES)
    data = {"markerPath": fixture.directory + "/cluster-charge"}
    require_success(fixture.cluster.send_signal("order/1", "r1", "Place", data))
    fixture.wait_for_outcome("order/1")
    fixture.migrate_workflows("order")
    wait_until(lambda: len(fixture.cluster.read_records("order/1")) == 3, 60, "3 records in order/1")
    expected = [fixture.get_workflow("order/1")["state"]]
    data = {"markerPath": fixture.directory + "/tester-charge"}
    found = fixture.run_tester(STATEMENTS % json.dumps(json.dumps(data)))
    return found == expected, "the cluster's state, %s" % expected, found


run_reproduction(compare_states)
