#!/usr/bin/env python3
"""The live schema of a JDBC projection is renamed, and put back after the projection has started again in a new one.
The projection stops with an error, but `projection wait` still confirms a record that the tables lack.

CONTROL=1 renames nothing.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *


def check_wait(product_directory):
    fixture = Fixture(product_directory)
    fixture.deploy_release("first", JDBC_SOURCE % 'type = "payment", jdbcSecret = "reports"')
    fixture.append_record("payment/1")
    assert fixture.wait_for_record("payment/1", 60)[0] == 0, "Expected the projection to apply payment/1"
    if not CONTROL:
        fixture.postgres.execute_sql("ALTER SCHEMA report RENAME TO report_old")
    fixture.append_record("payment/2")
    time.sleep(10)
    if not CONTROL:
        fixture.postgres.execute_sql("DROP SCHEMA IF EXISTS report CASCADE; ALTER SCHEMA report_old RENAME TO report")
    time.sleep(10)
    exit_code, output = fixture.wait_for_record("payment/2", 10)
    log_message("error:", fixture.read_partitions()[0]["error"])
    stream_ids = fixture.list_streams()
    return exit_code != 0 or "payment/2" in stream_ids, "the row of payment/2, or a failed wait", (stream_ids, output)


run_reproduction(check_wait)
