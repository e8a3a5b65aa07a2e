#!/usr/bin/env python3
"""A downcaster drops the `id` of two customers and keeps that of an order. An upcaster computes the `id` of two events
from the order's. The projection stops, although the projector would get no default.

CONTROL=1 names the dropped field `customerId`.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

SOURCE = """
import io.pinlog.sdk.*;
import java.util.List;
record Order(long id) {}
record Customer(long %s) {}
@Schema(name = "Order", version = 2) record Order2(long id, List<Customer> customers) {}
record Sale(String id) {}
record State() {}
@Workflow(type = "counter", version = 1, startsOn = Sale.class)
class SaleLogic implements Logic<State, Sale> {
  public State createInitialState() { return new State(); }
  public State applyEvent(State state, Sale sale, Context context) { return state; }
  @Upcaster static List<Sale> convertOrder(Order order) {
    return List.of(new Sale("" + 2 * order.id()), new Sale("" + (2 * order.id() + 1)));
  }
  @Downcaster static Order removeCustomer(Order2 order) { return new Order(order.id()); }
}
@Projection(name = "report", type = "counter")
class Report implements Projector<Sale, Long> {
  public void applyEvent(Sale sale, RecordInfo record, Rows<Long> rows) { rows.mergeRow(sale.id(), 1L); }
  public Long mergeRows(Long left, Long right) { return left + right; }
}"""


def check_rows(product_directory):
    fixture = Fixture(product_directory)
    field = "customerId" if CONTROL else "id"
    fixture.deploy_release("first", SOURCE % field)
    signal = {
        "requestId": "r1",
        "type": "Order",
        "schemaVersion": 2,
        "data": {"id": 7, "customers": [{field: 8}, {field: 9}]},
    }
    require_success(fixture.cluster.call_api("/v1/workflows/counter/1/signals", signal))
    output = fixture.wait_for_record("counter/1", 10)[1]
    keys = [row["key"] for row in require_success(fixture.cluster.call_api("/v1/projections/report/rows"))["rows"]]
    return keys == ["14", "15"], "the rows 14 and 15", "%s, %s" % (keys, output)


run_reproduction(check_rows)
