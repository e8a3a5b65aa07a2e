#!/usr/bin/env python3
"""Times with the offset +09 (ISO 8601, and PostgreSQL's output) or +0900 (strftime's %z) must compare by value, or the search must be refused.

CONTROL=1 writes the offsets as +09:00.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from jobs import *

TIMES = {"tokyo": "2030-01-31T18:00:00+09", "oslo": "2030-01-31T11:00:00+01", "boston": "2030-01-31T06:00:00-05"}


def run_test(installation, work_directory):
    cluster = create_job_cluster(installation, work_directory)
    cluster.run_checked("index", "create", "job", "by-label", "--fields", "label")
    failures = []
    for suffix in [":00"] if IS_CONTROL else ["", "00"]:
        for key, text in TIMES.items():
            cluster.send_event(key, "Start", label=text + suffix)
        for where, expected in [
            ("label < '2030-01-31T10:30:00+00%s'" % suffix, ["job/oslo", "job/tokyo"]),
            ("label = '2030-01-31T09:00:00Z'", ["job/tokyo"]),
        ]:
            page = cluster.call_api("/v1/workflows?type=job&consistent&where=" + urllib.parse.quote(where, safe=""))
            found = page.get("code") or sorted(head["streamId"] for head in page["workflows"])
            if found not in (expected, "INVALID_ARGUMENT"):
                failures.append("stored as +09%s, %s: expected %s, found %s" % (suffix, where, expected, found))
    return not failures, "the matches by value, or INVALID_ARGUMENT", failures


run_case(run_test)
