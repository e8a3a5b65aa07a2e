#!/usr/bin/env python3
"""The live schema of a JDBC projection is renamed for ten seconds, and then put back. The projection has meanwhile
started again in a new schema, and continues from that checkpoint in the original tables. They never get the record of
those ten seconds, although `projection wait` confirms it.

CONTROL=1 renames nothing.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

STREAM_IDS = ["payment/1", "payment/2", "payment/3"]


def check_rows(product_directory):
    fixture = Fixture(product_directory)
    fixture.deploy_release("first", JDBC_SOURCE % 'type = "payment", jdbcSecret = "reports"')
    fixture.append_record(STREAM_IDS[0])
    assert fixture.wait_for_record(STREAM_IDS[0], 60)[0] == 0, "Expected the projection to apply " + STREAM_IDS[0]
    if not CONTROL:
        fixture.postgres.execute_sql("ALTER SCHEMA report RENAME TO report_old")
    fixture.append_record(STREAM_IDS[1])
    time.sleep(10)
    if not CONTROL:
        fixture.postgres.execute_sql("DROP SCHEMA IF EXISTS report CASCADE; ALTER SCHEMA report_old RENAME TO report")
    fixture.append_record(STREAM_IDS[2])
    exit_code, output = fixture.wait_for_record(STREAM_IDS[2])
    error = fixture.read_partitions()[0]["error"]
    assert exit_code == 0 or error, output
    log_message(fixture.wait_for_record(STREAM_IDS[1], 5))
    log_message("pinlog_watermarks:", fixture.postgres.execute_sql("SELECT watermark FROM report.pinlog_watermarks"))
    stream_ids = fixture.list_streams()
    return stream_ids == STREAM_IDS or bool(error), "%s, or an error" % STREAM_IDS, "%s, %r" % (stream_ids, error)


run_reproduction(check_rows)
