#!/usr/bin/env python3
"""A JDBC projection changes its type while its database is down. `projection wait` succeeds for a record of the new
type, which no table has: the status pairs the deployed type with the watermark of the previous type's tables.

MODE=database keeps the type, and moves the projection to a database that does not exist.
CONTROL=1 keeps the database available."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from reporting import *

MOVES_DATABASE = os.environ.get("MODE") == "database"


def check_wait(product_directory):
    fixture = Fixture(product_directory)
    fixture.append_record("refund/1")
    fixture.append_record("payment/1")
    fixture.deploy_release("first", JDBC_SOURCE % 'type = "payment", version = 1, jdbcSecret = "reports"')
    assert fixture.wait_for_record("payment/1")[0] == 0
    if MOVES_DATABASE:
        stream_id, attributes = "payment/1", 'type = "payment", version = 2, jdbcSecret = "warehouse"'
    else:
        stream_id, attributes = "refund/1", 'type = "refund", version = 2, jdbcSecret = "reports"'
        if not CONTROL:
            fixture.postgres.crash_server()
    fixture.deploy_release("second", JDBC_SOURCE % attributes)
    exit_code, output = fixture.wait_for_record(stream_id, 10)
    log_message(fixture.read_partitions())
    is_applied = CONTROL and stream_id in fixture.list_streams()
    return (
        (exit_code == 0) == is_applied,
        "the wait succeeds only if the tables have " + stream_id,
        "exit code %d, applied: %s. %s" % (exit_code, is_applied, output),
    )


run_reproduction(check_wait)
