#!/usr/bin/env python3
"""The reset of a workflow with a state of 17 MB gives applyReset no previous state, although its release replays it.

The projector is the example of docs/reference/projections.md, so it stops at that record.
CONTROL=1 cancels the workflow instead: applyCancellation gets a state of that size.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Add(long cents, String note) {}
record Claim(long cents, List<String> notes) {}
@Workflow(type = "claim", version = 1, startsOn = Add.class)
class ClaimLogic implements Logic<Claim, Add> {
  public Claim createInitialState() { return new Claim(0, List.of()); }
  public Claim applyEvent(Claim claim, Add add, Context context) {
    List<String> notes = new ArrayList<>(claim.notes());
    notes.add(add.note());
    return new Claim(claim.cents() + add.cents(), notes);
  }
}
@Projection(type = "claim", name = "totals", version = 1)
class Totals implements Projector<Add, Long> {
  private static long getCents(JsonValue state) { return state.getField("cents").asLong(); }
  public void applyEvent(Add event, RecordInfo record, Rows<Long> rows) { rows.mergeRow("open", event.cents()); }
  public void applyReset(StateReset reset, RecordInfo record, Rows<Long> rows) {
    if (!reset.wasCancelled()) {
      rows.mergeRow("open", -getCents(reset.previousState().orElseThrow()));
    }
    rows.mergeRow("open", getCents(reset.state()));
  }
  public void applyCancellation(String reason, Optional<JsonValue> state, RecordInfo record, Rows<Long> rows) {
    rows.mergeRow("open", -getCents(state.orElseThrow()));
  }
  public Long mergeRows(Long left, Long right) { return left + right; }
}
"""


def test_reset(cluster):
    cluster.worker_heap = "2g"
    cluster.start_cluster()
    cluster.deploy_source(SOURCE)
    cluster.send_signal("claim/1", "Add", cents=5, note="")
    for _ in range(17):
        cluster.send_signal("claim/1", "Add", cents=100, note="x" * 1_000_000)
    if IS_CONTROL:
        cluster.call_checked("/v1/workflows/claim/1/cancel", {"requestId": create_id()})
    else:
        reset = cluster.call_api(
            "/v1/workflows/claim/1/reset", {"requestId": create_id(), "toPosition": 0, "exact": True}
        )
        if "code" in reset:
            return True, "a refusal, or the total 5", reset
    expected_cents = 0 if IS_CONTROL else 5
    cluster.call_api("/v1/projections/totals/applied/claim/1?timeoutMs=15000", retry_seconds=0)
    page = cluster.call_checked("/v1/projections/totals/rows/open")
    errors = [partition["error"] for partition in page["partitions"] if partition["error"]]
    return (
        not errors and page["rows"][0]["value"] == expected_cents,
        "the total %d" % expected_cents,
        "%s; errors: %s" % (page["rows"], errors),
    )


run_test(test_reset)
