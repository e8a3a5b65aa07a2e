#!/usr/bin/env python3
"""A JDBC projection has refused its schema, which lacks a record. After its node restarts during a database outage,
`projection wait` confirms that record again.

CONTROL=1 omits the restart of the node.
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
    fixture.postgres.execute_sql("ALTER SCHEMA report RENAME TO report_old")
    fixture.append_record("payment/2")
    time.sleep(10)
    fixture.postgres.execute_sql("DROP SCHEMA IF EXISTS report CASCADE; ALTER SCHEMA report_old RENAME TO report")
    time.sleep(10)
    assert fixture.wait_for_record("payment/2", 2)[0] != 0, "Expected a failed wait while the schema is refused"
    fixture.postgres.crash_server()
    if not CONTROL:
        fixture.cluster.kill_node(0)
        fixture.cluster.start_node(0)
        fixture.cluster.wait_until_healthy()
    exit_code, output = fixture.wait_for_record("payment/2", 10)
    log_message("error:", fixture.read_partitions()[0]["error"])
    fixture.postgres.start_server()
    stream_ids = fixture.list_streams()
    return exit_code != 0 or "payment/2" in stream_ids, "the row of payment/2, or a failed wait", (stream_ids, output)


run_reproduction(check_wait)
