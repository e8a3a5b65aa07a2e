#!/usr/bin/env python3
"""A schedule retries a failing start without any delay, if the cut of its message at 500 characters splits a surrogate pair.

Two schedules have messages that differ by one leading character, so one of the cuts splits an emoji.
With CONTROL=1 the messages have no emoji.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def test_retry_delay(cluster):
    def count_commits():
        return sum(group["commitIndex"] for group in cluster.call_checked("/v1/cluster")["groups"])

    cluster.start_cluster()
    cluster.deploy_source(
        read_source(
            "Job",
            {
                'if (start.label().startsWith("reject"))': 'if (start.label().startsWith("throw")) throw new IllegalStateException(start.label());\n'
                '        if (start.label().startsWith("reject"))'
            },
        )
    )
    for name, prefix in (("a", "throw"), ("b", "throw ")):
        cluster.call_checked(
            "/v1/schedules/job/" + name,
            {
                "type": "Start",
                "schemaVersion": 1,
                "cron": "@yearly",
                "data": {"label": prefix + ("ab" if IS_CONTROL else "\U0001f600") * 300},
            },
            "PUT",
        )
        cluster.call_checked("/v1/schedules/job/%s/trigger" % name, {"timeMs": 1577836800000})
        wait_until(lambda: cluster.call_checked("/v1/schedules/job/" + name).get("problem"), 20, "a problem")
    initial_count = count_commits()
    time.sleep(10)
    commit_count = count_commits() - initial_count
    return (
        commit_count <= 250,
        "at most 10 retries a second for each schedule",
        "%d commits in 10 s on an idle cluster" % commit_count,
    )


run_test(test_retry_delay)
