#!/usr/bin/env python3
"""A downcaster drops the `id` of a batch. The events of the batch have an unrelated field `id`, whose values the
downcaster keeps under `feeIds`. The projection stops, although the projector would get every value as it was sent.

CONTROL=1 names the dropped field `batchId`.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

SOURCE = """
import io.pinlog.sdk.*;
import java.util.List;
record Batch(List<String> feeIds) {}
@Schema(name = "Batch", version = 2) record Batch2(String %s, List<String> feeIds) {}
record Fee(String id) {}
record State() {}
@Workflow(type = "counter", version = 1, startsOn = Fee.class)
class FeeLogic implements Logic<State, Fee> {
  public State applyEvent(State state, Fee fee, Context context) { return new State(); }
  @Upcaster static List<Fee> splitBatch(Batch batch) { return batch.feeIds().stream().map(Fee::new).toList(); }
  @Downcaster static Batch removeId(Batch2 batch) { return new Batch(batch.feeIds()); }
}
@Projection(name = "report", type = "counter")
class Report implements Projector<Fee, Long> {
  public void applyEvent(Fee fee, RecordInfo record, Rows<Long> rows) { rows.mergeRow(fee.id(), 1L); }
  public Long mergeRows(Long left, Long right) { return left + right; }
}"""


def check_rows(product_directory):
    fixture = Fixture(product_directory)
    field = "batchId" if CONTROL else "id"
    fixture.deploy_release("first", SOURCE % field)
    signal = {"requestId": "r1", "type": "Batch", "schemaVersion": 2, "data": {field: "b1", "feeIds": ["f1", "f2"]}}
    require_success(fixture.cluster.call_api("/v1/workflows/counter/1/signals", signal))
    output = fixture.wait_for_record("counter/1", 10)[1]
    keys = [row["key"] for row in require_success(fixture.cluster.call_api("/v1/projections/report/rows"))["rows"]]
    return keys == ["f1", "f2"], "rows for f1 and f2", "%s: %s" % (keys, output)


run_reproduction(check_rows)
