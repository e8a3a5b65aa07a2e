#!/usr/bin/env python3
"""After a restore, a schedule with the overlap rule terminate has several open runs, which nothing ends.

The backup command has 300 ms of latency to one node. CONTROL=1 pauses the schedules before the backup.
"""

# Intermittent: it is a race.
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from skewed_backup import *

NAMES = ["s%d" % index for index in range(12)]


def run_test(installation, directory):
    primary = create_proxied_cluster(installation, directory)
    for name in NAMES:
        create_schedule(primary, name, "TERMINATE", paused=True)
    triggering_names = set(NAMES)
    threads = [
        start_thread(trigger_runs, primary, name, 0.3, lambda: triggering_names and primary.processes) for name in NAMES
    ]
    time.sleep(2)
    if IS_CONTROL:
        triggering_names.clear()
        [thread.join() for thread in threads]
        [await_idle_schedule(primary, name) for name in NAMES]
    restored = restore_skewed_backup(primary, directory, 0.3)
    for name in NAMES:
        restored.call_checked("/v1/schedules/account/%s/resume" % name, {})
    time.sleep(12)
    for name in NAMES:
        restored.call_checked("/v1/schedules/account/%s/pause" % name, {})
    time.sleep(3)
    # The runs since the restore have the present time in their IDs, and each must have ended its predecessor.
    open_runs = [
        head["streamId"]
        for name in NAMES
        for head in list_runs(restored, name)
        if head["status"] == "OPEN" and "-2023-" in head["streamId"]
    ]
    return not open_runs, "no open run from before the restore, after later runs of each schedule", open_runs


run_case(run_test)
