#!/usr/bin/env python3
"""A projection moves to a second database, where a rebuild finishes. A rollback returns it to the first database, whose
tables are then rebuilt without a request. They lose the only row of a deleted stream.

CONTROL=1 omits the rebuild."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

ATTRIBUTES = 'type = "payment", forgetsDeletedStreams = true, jdbcSecret = "%s"'


def check_rollback(product_directory):
    fixture = Fixture(product_directory)
    cluster = fixture.cluster
    fixture.postgres.execute_sql("CREATE DATABASE warehouse")
    fixture.deploy_release("first", JDBC_SOURCE % (ATTRIBUTES % "reports"))
    for stream_id in ("payment/1", "payment/2"):
        fixture.append_record(stream_id)
    cluster.run_checked("projection", "wait", "report", "payment/2", 0)
    cluster.run_checked("stream", "delete", "payment/1", "--yes")
    fixture.deploy_release("second", JDBC_SOURCE % (ATTRIBUTES % "warehouse"))
    time.sleep(3)
    if not CONTROL:
        log_message(cluster.run_checked("projection", "rebuild", "report"))
    expected_ids = fixture.list_streams()
    log_message(cluster.run_checked("rollback", fixture.get_application()))
    time.sleep(12)
    stream_ids = fixture.list_streams()
    return stream_ids == expected_ids, expected_ids, "%s, %s" % (stream_ids, fixture.read_partitions()[0])


run_reproduction(check_rollback)
