#!/usr/bin/env python3
"""A downcaster drops the optional currency of each line of a batch, and keeps that of a tip. One line omits the key
`currency`, so the check of dropped fields passes, and the projector counts the EUR line as USD.

CONTROL=1 sends `"currency": null`, which decodes to the same event.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

SOURCE = """
import io.pinlog.sdk.*;
import java.util.List;
record Tip(String currency) {}
record Line(long cents) {}
record Line2(long cents, java.util.Optional<String> currency) {}
record Batch(List<Line> lines, List<Tip> tips) {}
@Schema(name = "Batch", version = 2) record Batch2(List<Line2> lines, List<Tip> tips) {}
record Fee(long cents, String currency) {}
record State() {}
@Workflow(type = "counter", version = 1, startsOn = Fee.class)
class FeeLogic implements Logic<State, Fee> {
  public State applyEvent(State state, Fee fee, Context context) { return new State(); }
  @Upcaster static List<Fee> splitBatch(Batch batch) {
    return batch.lines().stream().map(line -> new Fee(line.cents(), "USD")).toList();
  }
  @Downcaster static Batch removeCurrency(Batch2 batch) {
    return new Batch(batch.lines().stream().map(line -> new Line(line.cents())).toList(), batch.tips());
  }
}
@Projection(name = "report", type = "counter")
class Report implements Projector<Fee, Long> {
  public void applyEvent(Fee fee, RecordInfo record, Rows<Long> rows) { rows.mergeRow(fee.currency(), fee.cents()); }
  public Long mergeRows(Long left, Long right) { return left + right; }
}"""


def check_rows(product_directory):
    fixture = Fixture(product_directory)
    fixture.deploy_release("first", SOURCE)
    lines = [{"cents": 100, "currency": "EUR"}, {"cents": 1, "currency": None} if CONTROL else {"cents": 1}]
    data = {"lines": lines, "tips": [{"currency": "EUR"}]}
    signal = {"requestId": "r1", "type": "Batch", "schemaVersion": 2, "data": data}
    require_success(fixture.cluster.call_api("/v1/workflows/counter/1/signals", signal))
    log_message(fixture.wait_for_record("counter/1", 8))
    page = require_success(fixture.cluster.call_api("/v1/projections/report/rows"))
    totals = {row["key"]: row["value"] for row in page["rows"]}
    return totals.get("USD", 0) <= 1, "no EUR amount in the row for USD", totals


run_reproduction(check_rows)
