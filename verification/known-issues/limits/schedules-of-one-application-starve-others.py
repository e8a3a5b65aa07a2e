#!/usr/bin/env python3
"""1,600 schedules of one application are due at once, and each start computes for about 20 ms.

Another application's schedule runs every second. Its runs wait behind all of them, although its signals are served at once.
CONTROL=1 creates the 1,600 schedules paused.
"""

# Intermittent: it depends on the speed of the machine.
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *

SCHEDULE_COUNT = int(os.environ.get("SCHEDULE_COUNT", 1600))
ITERATION_COUNT = int(os.environ.get("ITERATION_COUNT", 10_000_000))
REPORT_SOURCE = """
record Due(int seed) {}
record Report(long checksum) {}
@Workflow(type = "report", version = %d, startsOn = Due.class)
class ReportLogic implements Logic<Report, Due> {
  public Report applyEvent(Report state, Due event, Context context) {
    long checksum = event.seed();
    for (int index = 0; index < %d; index++) checksum = (checksum * 6364136223846793005L + index) ^ (checksum >>> 17);
    return context.completeWorkflow(new Report(checksum));
  }
}"""


def test_schedules(installation, directory):
    cluster = Cluster(installation, directory).create_cluster(2)
    cluster.deploy_source("probe", LatencyProbe.SOURCE)
    cluster.deploy_source("report-1", REPORT_SOURCE % (1, 0))
    due_time_ms = (int(time.time()) + 10 + SCHEDULE_COUNT // 1500) * 1000
    definition = {
        "type": "Due",
        "schemaVersion": 1,
        "data": {"seed": 1},
        "intervalMs": 1000,
        "startTimeMs": due_time_ms,
        "endTimeMs": due_time_ms,
        "paused": IS_CONTROL,
    }
    map_concurrently(
        lambda index: cluster.call_checked("/v1/schedules/report/customer-%d" % index, definition, "PUT"),
        range(SCHEDULE_COUNT),
        32,
    )
    cluster.deploy_source("report-2", REPORT_SOURCE % (2, ITERATION_COUNT))
    cluster.call_checked(
        "/v1/schedules/probe/tick",
        {
            "type": "Ping",
            "schemaVersion": 1,
            "data": {"text": ""},
            "intervalMs": 1000,
            "overlap": "ALLOW",
            "toleranceMs": 5000,
        },
        "PUT",
    )
    if time.time() * 1000 > due_time_ms:
        raise RuntimeError("Expected the set-up to end before due_time_ms")
    time.sleep(due_time_ms / 1000 - time.time())
    probe = LatencyProbe(cluster.port)
    max_delay_ms = 0
    while time.time() * 1000 < due_time_ms + 25_000:
        status = cluster.call_checked("/v1/schedules/probe/tick")
        if status["recentRuns"]:
            max_delay_ms = max(max_delay_ms, time.time() * 1000 - status["recentRuns"][-1]["timeMs"] - 1000)
        time.sleep(0.2)
    log_message("signals to the same application:", probe.stop_probe())
    log_message(
        "reports:",
        [count for count in cluster.call_checked("/v1/version-counts")["counts"] if count["streamType"] == "report"],
    )
    return (
        max_delay_ms <= 2000 and status["missedCount"] == 0,
        "the other application's runs start within 2 s, and none is missed",
        "the longest delay was %.1f s; missedCount is %d" % (max_delay_ms / 1000, status["missedCount"]),
    )


run_case(test_schedules)
