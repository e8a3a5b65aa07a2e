#!/usr/bin/env python3
"""The test kit must give the cluster's status and refusals. CONTROL=1 omits the failing timer, the incomplete projector and the second cancellation."""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *
from kit import TestKit

SOURCE = """
sealed interface Event {} record Filed(boolean startsTimer) implements Event {} @Internal record Expired() implements Event {}
@Workflow(type = "claim", version = 1, startsOn = Filed.class)
class ClaimLogic implements Logic<Filed, Event> {
  public Filed applyEvent(Filed state, Event event, Context context) {
    if (!(event instanceof Filed filed)) throw new IllegalStateException("Injected failure");
    if (filed.startsTimer()) context.startTimer("review", Duration.ZERO, new Expired());
    return filed;
  }
}
"""
PROJECTOR = """@Projection(type = "claim", name = "totals", ignoresStateChanges = %s)
class Totals implements Projector<Filed, Long> {
  public void applyEvent(Filed filed, RecordInfo record, Rows<Long> rows) { rows.mergeRow("all", 1L); }
  public Long mergeRows(Long left, Long right) { return left + right; }
}"""


def test_differences(installation, directory):
    first_path = build_jar(installation, directory, "first", SOURCE)
    second_path = build_jar(installation, directory, "second", SOURCE + PROJECTOR % str(IS_CONTROL).lower())
    kit = TestKit(installation)
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    kit.run_command("open", first_path)
    cluster.run_checked("deploy", first_path)
    for stream_id in ("claim/parked", "claim/closed", "claim/reset", "claim/cancelled"):
        data = {"startsTimer": stream_id == "claim/parked" and not IS_CONTROL}
        for request_id in "1" if data["startsTimer"] else "12":
            kit.run_command("signal", stream_id, "Filed", "1", data)
            cluster.send_checked(stream_id, request_id, "Filed", data)
    kit.run_command("run", "1")
    poll_until(lambda: cluster.call_api("/v1/workflows/claim/parked")["status"] == "PARKED", 5)
    outcomes = {
        "status after a failed timer": (
            kit.run_command("query", "claim/parked")["value"]["status"].split("_")[-1],
            cluster.call_api("/v1/workflows/claim/parked")["status"],
        )
    }

    def cancel_workflow(stream_id, request_id):
        return kit.run_command("cancel", stream_id).get("code"), cluster.call_api(
            "/v1/workflows/%s/cancel" % stream_id, {"requestId": request_id}
        ).get("code")

    for request_id in ["first"] if IS_CONTROL else ["first", "second"]:
        outcomes[request_id + " cancellation"] = cancel_workflow("claim/closed", request_id)
    kit.run_command("deploy", second_path)
    cluster.run_checked("deploy", second_path)
    outcomes["cancellation with the projector"] = cancel_workflow("claim/cancelled", "cancel")
    body = {"requestId": "reset", "toPosition": 0}
    outcomes["reset with the projector"] = (
        kit.run_command("reset", dict(body, streamId="claim/reset")).get("code"),
        cluster.call_api("/v1/workflows/claim/reset/reset", body).get("code"),
    )
    differences = {
        name: {"test kit": pair[0], "cluster": pair[1]} for name, pair in outcomes.items() if pair[0] != pair[1]
    }
    return not differences, "equal outcomes", differences


run_case(test_differences)
