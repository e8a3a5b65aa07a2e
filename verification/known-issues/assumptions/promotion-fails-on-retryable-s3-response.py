#!/usr/bin/env python3
"""One 409 ConditionalRequestConflict for the PUT of promotion/cut ends the promotion, after it has fenced the primary.

S3 tells clients to repeat such a PUT. FAULT=503 sends SlowDown instead. CONTROL=1 sends no fault.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def run_test(installation, work_directory):
    service = S3Service(work_directory, BASE_PORT + 10)
    primary = Cluster(installation, work_directory + "/primary", BASE_PORT, environment=service.environment)
    standby = Cluster(installation, work_directory + "/standby", BASE_PORT + 5, environment=service.environment)
    primary.create_cluster().deploy_counter()
    primary.add_amount("counter/a", "before")
    primary.start_command("shipper", "backup", "create", "s3://backups/dr", "--continuous")
    wait_until(lambda: service.find_latest_cut() >= 2, 60, "2 cuts")
    standby.create_cluster(init_options=("--standby-of", "s3://backups/dr"))
    error = (503, "SlowDown") if os.environ.get("FAULT") == "503" else (409, "ConditionalRequestConflict")
    faults = [] if IS_CONTROL else [create_error_fault(*error)]
    service.select_fault = lambda method, path: (
        faults.pop() if method == "PUT" and "promotion" in path and path.endswith("cut") and faults else None
    )
    exit_status, output = standby.run_command("cluster", "promote")
    if faults:
        raise RuntimeError("Expected a PUT of promotion/cut, found none: " + output)
    signal_body = {"requestId": "after", "type": "Add", "schemaVersion": 1, "data": {"amount": 1}}
    statuses = [
        send_request(cluster.ports[0], "/v1/workflows/counter/a/signals", signal_body)[0]
        for cluster in (primary, standby)
    ]
    return (
        exit_status == 0 and statuses[1] == 200,
        "exit status 0, and the standby accepts a signal",
        "exit status %d; a signal gets HTTP %d from the primary and %d from the standby" % (exit_status, *statuses),
    )


run_case(run_test)
