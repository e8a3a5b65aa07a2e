#!/usr/bin/env python3
"""Polls must get the remote effects of one step in the order in which the step scheduled them.

CONTROL=1 schedules one effect.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from jobs import *


def run_test(installation, work_directory):
    cluster = create_job_cluster(installation, work_directory)
    effect_count = 1 if IS_CONTROL else 100
    path = "/v1/effects/job/long-lease"
    cluster.send_event("batch", "RunEffect", name="long-lease", count=effect_count)
    wait_until(lambda: cluster.call_api(path)["readyCount"] == effect_count, 60, "the queued effects")
    effects = cluster.call_checked(path + "/poll", {"worker": "test", "maxCount": effect_count})["effects"]
    found = [effect["data"]["index"] for effect in effects]
    return found == sorted(found), "ascending indexes", found


run_case(run_test)
