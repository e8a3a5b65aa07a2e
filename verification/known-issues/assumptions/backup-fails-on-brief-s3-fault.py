#!/usr/bin/env python3
"""S3 answers PUTs with 503 SlowDown for 200 ms, and later closes one connection in the body of a GET.

Uploads are repeated without a delay, and a body is read outside the retries. CONTROL=1 sends no fault.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SLOW_DOWN_SECONDS = 0.2


def send_half_of_body(handler, forward_request):
    status, body = forward_request()
    handler.send_body(status, body[: len(body) // 2], declared_length=len(body))
    handler.close_connection = True


def run_test(installation, work_directory):
    service = S3Service(work_directory, BASE_PORT + 10)
    cluster = Cluster(installation, work_directory, BASE_PORT, environment=service.environment).create_cluster()
    cluster.deploy_counter()
    for index in range(20):
        cluster.add_amount("counter/%d" % index, "start")
    start_times = []

    def select_slow_down(method, path):
        if method == "PUT" and path.endswith(".jar") and not start_times:
            start_times.append(time.monotonic())
        is_throttled = method == "PUT" and start_times and time.monotonic() - start_times[0] < SLOW_DOWN_SECONDS
        return create_error_fault(503, "SlowDown") if is_throttled and not IS_CONTROL else None

    service.select_fault = select_slow_down
    create_status, _ = cluster.run_command("backup", "create", "s3://backups/daily")
    attempt_times_ms = [round(1000 * (request[0] - start_times[0])) for request in service.requests if request[3]]
    time.sleep(SLOW_DOWN_SECONDS)
    cluster.run_checked("backup", "create", "s3://backups/daily")
    faults = [] if IS_CONTROL else [send_half_of_body]
    service.select_fault = lambda method, path: (
        faults.pop() if method == "GET" and path.endswith(".jar") and faults else None
    )
    verify_status, _ = cluster.run_command("backup", "verify", "s3://backups/daily")
    return (
        create_status == verify_status == 0,
        "create and verify exit with 0",
        "create exits with %d after refused PUTs at %s ms; verify exits with %d"
        % (create_status, attempt_times_ms, verify_status),
    )


run_case(run_test)
