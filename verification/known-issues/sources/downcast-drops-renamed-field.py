#!/usr/bin/env python3
"""A downcaster drops the field `unit` of a batch. The projector's event names it `currency`, and gets the upcaster's
default.

CONTROL=1 gives both fields one name.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../sources/lib"))
from reporting import *

SOURCE = """
import io.pinlog.sdk.*;
record Batch(long cents) {}
@Schema(name = "Batch", version = 2) record Batch2(long cents, String %s) {}
record Fee(long cents, String currency) {}
record State() {}
@Workflow(type = "counter", version = 1, startsOn = Fee.class)
class FeeLogic implements Logic<State, Fee> {
  public State applyEvent(State state, Fee fee, Context context) { return new State(); }
  @Upcaster static Fee addCurrency(Batch batch) { return new Fee(batch.cents(), "USD"); }
  @Downcaster static Batch removeCurrency(Batch2 batch) { return new Batch(batch.cents()); }
}
@Projection(name = "report", type = "counter")
class Report implements Projector<Fee, Long> {
  public void applyEvent(Fee fee, RecordInfo record, Rows<Long> rows) { rows.mergeRow(fee.currency(), fee.cents()); }
  public Long mergeRows(Long left, Long right) { return left + right; }
}"""


def check_rows(product_directory):
    fixture = Fixture(product_directory)
    field = "currency" if CONTROL else "unit"
    fixture.deploy_release("first", SOURCE % field)
    signal = {"requestId": "r1", "type": "Batch", "schemaVersion": 2, "data": {"cents": 1, field: "EUR"}}
    require_success(fixture.cluster.call_api("/v1/workflows/counter/1/signals", signal))
    fixture.wait_for_record("counter/1", 5)
    keys = [row["key"] for row in require_success(fixture.cluster.call_api("/v1/projections/report/rows"))["rows"]]
    return "USD" not in keys, "no row for USD", keys


run_reproduction(check_rows)
