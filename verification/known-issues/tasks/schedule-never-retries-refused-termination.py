#!/usr/bin/env python3
"""A schedule with the overlap rule terminate keeps one PROJECTOR_INCOMPLETE after the projector is fixed.

It repeats the cancellation with the same request ID, whose refusal is final for seven days. A triggered run stays first
among the waiting runs, so no later run starts either. CONTROL=1 deploys the fix before the second run is triggered.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

PROJECTOR = """
@Projection(type = "job", name = "starts"%s)
class Starts implements Projector<Start, Long> {
  public void applyEvent(Start start, RecordInfo record, Rows<Long> rows) { rows.mergeRow("count", 1L); }
  public Long mergeRows(Long left, Long right) { return left + right; }
}
"""
SCHEDULE_PATH = "/v1/schedules/job/sync"


def test_termination(cluster):
    def deploy_fix():
        cluster.deploy_source(read_source("Job", suffix=PROJECTOR % ", ignoresStateChanges = true"))

    def get_schedule():
        return cluster.call_checked(SCHEDULE_PATH)

    cluster.start_cluster()
    cluster.deploy_source(read_source("Job", suffix=PROJECTOR % ""))
    cluster.run_checked(
        "schedule",
        "create",
        "job",
        "sync",
        "Start",
        '{"label": "run"}',
        "--every",
        "2s",
        "--overlap",
        "terminate",
        "--paused",
    )
    time_ms = int(time.time()) * 1000
    cluster.call_checked(SCHEDULE_PATH + "/trigger", {"timeMs": time_ms - 5000})
    run_id = wait_until(lambda: get_schedule()["recentRuns"], 20, "the first run")[0]["streamId"]
    if IS_CONTROL:
        deploy_fix()
    cluster.call_checked(SCHEDULE_PATH + "/trigger", {"timeMs": time_ms})
    if not IS_CONTROL:
        log_message(wait_until(lambda: get_schedule().get("problem"), 20, "a problem"))
        deploy_fix()
    cluster.send_signal("job/probe", "Start", label="probe")
    cluster.run_checked("workflow", "cancel", "job/probe")
    cluster.run_checked("schedule", "resume", "job", "sync")
    is_running = poll_until(lambda: get_schedule()["startedCount"] >= 4, 30)
    schedule = get_schedule()
    return (
        is_running,
        "the first run is cancelled, and later runs start, once `workflow cancel` works again",
        "first run %s, %d started, %d skipped, problem: %.200s"
        % (cluster.get_status(run_id), schedule["startedCount"], schedule["skippedCount"], schedule.get("problem")),
    )


run_test(test_termination)
