#!/usr/bin/env python3
"""S3 refuses every DELETE with 403, as without s3:DeleteObjectVersion or with Object Lock. The shipper never says so.

Its files then accumulate, and every node of the standby lists all cuts four times a second. CONTROL=1 allows the deletions.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

WAIT_SECONDS = 25


def run_test(installation, work_directory):
    service = S3Service(work_directory, BASE_PORT + 10)
    if not IS_CONTROL:
        service.select_fault = lambda method, path: (
            create_error_fault(403, "AccessDenied") if method == "DELETE" else None
        )
    cluster = Cluster(installation, work_directory, BASE_PORT, environment=service.environment).create_cluster()
    shipper, log_path = cluster.start_command("shipper", "backup", "create", "s3://backups/dr", "--continuous")

    def list_deletions():
        return [request for request in list(service.requests) if request[1] == "DELETE"]

    def is_reported():
        return any(text in read_text(log_path) for text in ("403", "AccessDenied"))

    wait_until(
        lambda: is_reported() or any("cuts" in request[2] or "partition" in request[2] for request in list_deletions()),
        70,
        "the deletion of a cut",
    )
    poll_until(is_reported, 0 if IS_CONTROL else WAIT_SECONDS)
    refused_count = sum(request[3] for request in list_deletions())
    return (
        is_reported() or refused_count == 0,
        "a message about deletions that have failed for over 5 s",
        "%d refused DELETEs up to cut %d; output: %r" % (refused_count, service.find_latest_cut(), read_text(log_path)),
    )


run_case(run_test)
