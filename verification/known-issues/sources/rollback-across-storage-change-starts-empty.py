#!/usr/bin/env python3
"""A keyed projection moves to PostgreSQL, and that deploy is rolled back. Reads return a part of the total
until the rows have been computed again.

CONTROL=1 changes the version instead of the storage.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from reporting import *

RECORD_COUNT = 50000
BATCH_SIZE = 500


def append_records(cluster):
    path = "/v1/streams/payment/1"
    epoch = require_success(cluster.call_api(path + "/handoff", {"owner": "writer"}))["epoch"]
    for start in range(0, RECORD_COUNT, BATCH_SIZE):
        records = [
            {"requestId": "r%d" % index, "type": "Add", "schemaVersion": 1, "data": {"amount": 1}}
            for index in range(start, start + BATCH_SIZE)
        ]
        body = {"epoch": epoch, "expectedPosition": start, "records": records}
        require_success(cluster.call_api(path + "/records", body))


def read_total(cluster):
    """Returns None if the read fails."""
    status, view = send_request(cluster.ports[0], "/v1/projections/report/rows/all")
    return sum(row["value"]["amount"] for row in view["rows"]) if status == 200 else None


def check_reads(product_directory):
    fixture = Fixture(product_directory)
    cluster = fixture.cluster
    append_records(cluster)
    fixture.deploy_release("first", KEYED_SOURCE % 'type = "payment", version = 1')
    wait_until(lambda: read_total(cluster) == RECORD_COUNT, 90, "current rows")
    if CONTROL:
        fixture.deploy_release("second", KEYED_SOURCE % 'type = "payment", version = 2')
    else:
        source = JDBC_SOURCE % 'type = "payment", version = 2, jdbcSecret = "reports"'
        fixture.deploy_release("second", source, "--remove-projection", "report")
    wait_until(lambda: fixture.read_partitions()[0]["version"] == 2, 90, "version 2")
    rollback = cluster.start_command("rollback", fixture.get_application())
    totals = set()

    def is_current():
        total = read_total(cluster)
        totals.add(total)
        return rollback.poll() is not None and total == RECORD_COUNT

    wait_until(is_current, 90, "current rows after the rollback", 0.01)
    assert rollback.returncode == 0, "rollback: expected exit code 0, got %d" % rollback.returncode
    lowest_total = min(totals - {None})
    return lowest_total == RECORD_COUNT, "the total %d in each read" % RECORD_COUNT, "totals from %d" % lowest_total


run_reproduction(check_reads)
