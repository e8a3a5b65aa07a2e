#!/usr/bin/env python3
"""A downcaster drops the hints of an order, one with an `amount` and one with null. An upcaster splits the order's
own `amount` into two installments. The projection stops, although the projector would get no default.

CONTROL=1 omits the hint with null.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

SOURCE = """
import io.pinlog.sdk.*;
import java.util.*;
record Order(long amount) {}
record Hint(Optional<Long> amount) {}
@Schema(name = "Order", version = 2) record Order2(long amount, List<Hint> hints) {}
record Installment(long amount) {}
record State() {}
@Workflow(type = "counter", version = 1, startsOn = Installment.class)
class InstallmentLogic implements Logic<State, Installment> {
  public State createInitialState() { return new State(); }
  public State applyEvent(State state, Installment installment, Context context) { return state; }
  @Upcaster static List<Installment> splitOrder(Order order) {
    return List.of(new Installment(order.amount() / 2), new Installment(order.amount() - order.amount() / 2));
  }
  @Downcaster static Order removeHints(Order2 order) { return new Order(order.amount()); }
}
@Projection(name = "report", type = "counter")
class Report implements Projector<Installment, Long> {
  public void applyEvent(Installment event, RecordInfo record, Rows<Long> rows) { rows.mergeRow("all", event.amount()); }
  public Long mergeRows(Long left, Long right) { return left + right; }
}"""


def check_rows(product_directory):
    fixture = Fixture(product_directory)
    fixture.deploy_release("first", SOURCE)
    hints = [{"amount": 5}] + ([] if CONTROL else [{"amount": None}])
    signal = {"requestId": "r1", "type": "Order", "schemaVersion": 2, "data": {"amount": 100, "hints": hints}}
    require_success(fixture.cluster.call_api("/v1/workflows/counter/1/signals", signal))
    output = fixture.wait_for_record("counter/1", 15)[1]
    totals = [row["value"] for row in require_success(fixture.cluster.call_api("/v1/projections/report/rows"))["rows"]]
    return totals == [100], "a total of 100", "%s, %s" % (totals, output)


run_reproduction(check_rows)
