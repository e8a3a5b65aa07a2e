#!/usr/bin/env python3
"""Widens a live column of a JDBC projection from real to numeric with ALTER TABLE. The worker's prepared statement keeps
the parameter type real, so later values are rounded without an error.

CONTROL=1 alters the column before the first record."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

AMOUNT = "1234567.89"
SOURCE = JDBC_SOURCE.replace("amount bigint", "amount real").replace(
    "record.streamId(), add.amount()", 'record.streamId(), "%s"' % AMOUNT
)
ALTER_SQL = "ALTER TABLE report.entries ALTER COLUMN amount TYPE numeric"


def check_amount(product_directory):
    fixture = Fixture(product_directory)

    def apply_record(stream_id):
        fixture.append_record(stream_id)
        require_success(fixture.cluster.call_api("/v1/projections/report/applied/" + stream_id))

    fixture.deploy_release("first", SOURCE % 'type = "payment", version = 1, jdbcSecret = "reports"')
    wait_until(lambda: fixture.postgres.execute_sql("SELECT to_regclass('report.entries')")[0][0], 60, "the table")
    if CONTROL:
        fixture.postgres.execute_sql(ALTER_SQL)
    for number in range(10):
        apply_record("payment/%d" % number)
    if not CONTROL:
        fixture.postgres.execute_sql(ALTER_SQL)
    apply_record("payment/last")
    found = fixture.postgres.execute_sql("SELECT amount FROM report.entries WHERE stream = 'payment/last'")[0][0]
    return found == AMOUNT, AMOUNT, "%s, error %r" % (found, fixture.read_partitions()[0].get("error"))


run_reproduction(check_amount)
