#!/usr/bin/env python3
"""A second standby must not be promoted long after the first, whose fence it can read.

The store ignores If-None-Match, as several S3-compatible servers do. guarantees.md excludes such a store, but nothing detects it.
Refusing the store at any step is correct. CONTROL=1 honors the header.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from jobs import *
from s3 import start_memory_store


def run_test(installation, work_directory):
    variables, location = start_memory_store(BASE_PORT + 20, IS_CONTROL), "s3://backups/standby"
    primary = create_job_cluster(installation, work_directory, environment=variables)
    primary.send_event("a", "Start", label="primary")
    try:
        start_shipper(primary, location)
        standbys = [
            create_standby(installation, work_directory, BASE_PORT + offset, location, environment=variables)
            for offset in (1, 2)
        ]
    except (TimeoutError, RuntimeError) as error:
        if IS_CONTROL:
            raise
        return True, "at most one promotion", "the store was refused: %s" % error
    positions = []
    for index, standby in enumerate(standbys):
        standby.run_command("cluster", "promote", "--dry-run")
        if standby.run_command("cluster", "promote")[0] == 0:
            positions.append(standby.send_event("a", "Start", label="standby %d" % index)["position"])
    return (
        len(positions) <= 1,
        "at most one promotion",
        "%d promoted clusters acknowledged the positions %s of job/a" % (len(positions), positions),
    )


run_case(run_test)
