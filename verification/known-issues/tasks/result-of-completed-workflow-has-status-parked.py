#!/usr/bin/env python3
"""After `rollback --park`, a late outcome of a child turns a completed workflow's result from COMPLETED into PARKED.

CONTROL=1 rolls back without --park.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def test_result_status(cluster):
    def get_result_status():
        return cluster.call_checked("/v1/workflows/job/parent/result?waitMs=1000")["status"]

    cluster.start_cluster()
    cluster.deploy_source(read_source("Job"))
    cluster.deploy_source(read_source("Job", {"version = 1": "version = 2"}))
    cluster.send_signal("job/parent", "StartChild", childId="job/child", policy="ABANDON")
    wait_until(lambda: cluster.get_status("job/child") == "OPEN", 20, "an open child")
    cluster.send_signal("job/parent", "Finish")
    wait_until(lambda: not cluster.get_workflow("job/parent")["tasks"], 20, "a parent without tasks")
    cluster.run_checked("rollback", "job", *(() if IS_CONTROL else ("--park",)))
    first_status = get_result_status()
    cluster.run_checked("workflow", "cancel", "job/child")
    time.sleep(3)
    second_status = get_result_status()
    listed_ids = [head["streamId"] for head in cluster.list_pages("/v1/workflows?status=COMPLETED", "workflows")]
    return (
        first_status == second_status == "COMPLETED",
        "a result with the status COMPLETED, both times",
        "%s, and then %s; the completed workflows are %s" % (first_status, second_status, listed_ids),
    )


run_test(test_result_status)
