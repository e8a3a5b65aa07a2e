#!/usr/bin/env python3
"""TERMINATE cancels a child without its logic, so a signal on which that logic throws must not keep the child running.

The parent sends the child a signal that divides by zero, and an operator cancels the parent. CONTROL=1 divides by one.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from jobs import *


def run_test(installation, work_directory):
    cluster = create_job_cluster(installation, work_directory)
    cluster.send_event("parent", "StartChild", childId="job/child", policy="TERMINATE", depth=0)
    wait_until(lambda: cluster.get_workflow("child").get("status"), 20, "the child")
    cluster.send_event("child", "StartTimer", delayMs=10_000)
    cluster.send_event("parent", "Forward", receiver="job/child", divisor=1 if IS_CONTROL else 0)
    cluster.call_checked("/v1/workflows/job/parent/cancel", {"requestId": "cancel"})
    poll_until(lambda: cluster.get_workflow("child")["status"] != "OPEN", 40)
    child = cluster.get_workflow("child")
    log_message("deliveries:", cluster.call_api("/v1/deliveries")["deliveries"])
    return child["status"] == "CANCELLED", "CANCELLED within 40 s", (child["status"], child["state"]["outcomes"])


run_case(run_test)
