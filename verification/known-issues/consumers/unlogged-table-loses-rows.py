#!/usr/bin/env python3
"""PostgreSQL empties an UNLOGGED table after a crash, but keeps the checkpoint. The projection continues without
the earlier rows and without an error. ALTER TABLE stands in for an unlogged table of an existing build.
CONTROL=1 leaves the table logged."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *


def check_crash(product_directory):
    fixture = Fixture(product_directory)
    source = JDBC_SOURCE % 'type = "payment", jdbcSecret = "reports"'
    fixture.deploy_release("first", source)
    fixture.append_record("payment/1")
    fixture.wait_for_record("payment/1")
    if not CONTROL:
        fixture.postgres.execute_sql("ALTER TABLE report.entries SET UNLOGGED")
    fixture.postgres.crash_server()
    fixture.postgres.start_server()
    fixture.append_record("payment/2")
    confirmed_ids = [name for name in ("payment/1", "payment/2") if fixture.wait_for_record(name)[0] == 0]
    error = fixture.read_partitions()[0]["error"]
    stream_ids = fixture.list_streams() if confirmed_ids else []
    return (
        stream_ids == ["payment/1", "payment/2"] or bool(error),
        "both rows, or an error",
        "rows %s, confirmed %s, error %r" % (stream_ids, confirmed_ids, error),
    )


run_reproduction(check_crash)
