#!/usr/bin/env python3
"""One listing with status 200 and invalid XML, which S3's ListObjectVersions documents, ends the shipper.

CONTROL=1 answers that request with 500 InternalError instead.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def send_invalid_listing(handler, forward_request):
    status, body = forward_request()
    handler.send_body(status, body[: len(body) // 2])


def run_test(installation, work_directory):
    service = S3Service(work_directory, BASE_PORT + 10)
    cluster = Cluster(installation, work_directory, BASE_PORT, environment=service.environment).create_cluster()
    shipper, log_path = cluster.start_command("shipper", "backup", "create", "s3://backups/dr", "--continuous")
    wait_until(lambda: service.find_latest_cut() >= 3, 60, "3 cuts")
    faults = [create_error_fault(500, "InternalError") if IS_CONTROL else send_invalid_listing]
    service.select_fault = lambda method, path: (
        faults.pop() if "versions" in path and faults and "cuts" in path else None
    )
    wait_until(lambda: not faults, 30, "a listing")
    expected_cut = service.find_latest_cut() + 3
    poll_until(lambda: service.find_latest_cut() >= expected_cut or shipper.poll() is not None, 30)
    return (
        service.find_latest_cut() >= expected_cut and shipper.poll() is None,
        "the shipper continues to cut %d" % expected_cut,
        "cut %d, exit status %s: %.700s" % (service.find_latest_cut(), shipper.poll(), read_text(log_path)),
    )


run_case(run_test)
