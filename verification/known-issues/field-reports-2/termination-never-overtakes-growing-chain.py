#!/usr/bin/env python3
"""Cancelling the root of a chain of TERMINATE children must stop the chain, although each child starts another at once.

CONTROL=1 limits the chain to 100 children.
"""

# Intermittent: it depends on the speed of the machine.
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from jobs import *


def run_test(installation, work_directory):
    cluster = create_job_cluster(installation, work_directory, partition_count=4)
    cluster.send_event(
        "root", "StartChild", childId="job/chain", policy="TERMINATE", depth=100 if IS_CONTROL else 10_000_000
    )
    time.sleep(1)
    cluster.call_checked("/v1/workflows/job/root/cancel", {"requestId": "cancel"})
    samples = []
    for _ in range(8):
        time.sleep(5)
        statuses = [head["status"] for head in cluster.list_heads()]
        samples.append((statuses.count("OPEN"), statuses.count("CANCELLED")))
        if len(samples) > 1 and samples[-1] == samples[-2] and samples[-1][0] == 0:
            return True, "no open workflow", samples
    return False, "no open workflow within 40 s", "(open, cancelled) every 5 s: %s" % samples


run_case(run_test)
