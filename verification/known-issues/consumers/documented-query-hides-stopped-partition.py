#!/usr/bin/env python3
"""One partition of a new JDBC projection stops at a record in its first page, so its lag_ms stays NULL. The query in
docs/projections.md takes max(lag_ms), and reports current tables. CONTROL=1 stops it after its first commit."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

SOURCE = (JDBC_SOURCE % 'type = "payment", jdbcSecret = "reports"').replace("stream text", "stream varchar(12)")
SQL = """SELECT stream, lag_ms
FROM (SELECT max(lag_ms) AS lag_ms FROM report.pinlog_watermarks) AS progress, report.entries"""


def check_lag(product_directory):
    fixture = Fixture(product_directory, 1, 2)
    for number in range(20):
        fixture.append_record("payment/%d" % number)
    if not CONTROL:
        fixture.append_record("payment/too-long")
    fixture.deploy_release("first", SOURCE)
    if CONTROL:
        wait_until(lambda: all(status["watermark"] for status in fixture.read_partitions()), 60, "two watermarks")
        fixture.append_record("payment/too-long")
    wait_until(lambda: any(status["error"] for status in fixture.read_partitions()), 60, "a stopped partition")
    time.sleep(15)
    rows = fixture.postgres.execute_sql(SQL)
    lag_ms = rows[0][1]
    return (
        lag_ms == "" or int(lag_ms) >= 15000,
        "a lag_ms of NULL or at least 15000",
        "lag_ms %s, with %d of 21 rows" % (lag_ms, len(rows)),
    )


run_reproduction(check_lag)
