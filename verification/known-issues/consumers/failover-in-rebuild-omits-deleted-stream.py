#!/usr/bin/env python3
"""A standby stops receiving WAL during a rebuild. The rebuild finishes, a stream is applied and deleted, and the
standby is promoted. The tables lack that stream, and no error says so.
CONTROL=1 stops the replication after the rebuild instead."""
import hashlib, os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from failover import *

RECORD_COUNT = 40000


def find_stream_id(prefix, partition_index):
    stream_ids = ("payment/%s%d" % (prefix, number) for number in range(100))
    return next(name for name in stream_ids if hashlib.sha256(name.encode()).digest()[0] >> 7 == partition_index)


def check_failover(product_directory):
    fixture = Fixture(product_directory, 1, 2)
    cluster = fixture.cluster
    fixture.deploy_release("first", SLOW_SOURCE % 'type = "payment", jdbcSecret = "reports"')
    append_history(cluster, find_stream_id("large", 1), RECORD_COUNT)
    fixture.append_record(find_stream_id("small", 0))
    is_current = lambda: not any(status["lagMs"] or status["rebuilding"] for status in fixture.read_partitions())
    wait_until(is_current, 180, "current tables")
    standby = start_standby(fixture)

    cluster.start_command("projection", "rebuild", "report")
    pending_sql = """SELECT watermark FROM pinlog_projections.checkpoints JOIN pinlog_projections.builds
        USING (build_id) WHERE state = 'pending' AND lower(slots) = 0 AND watermark > 0"""
    wait_until(lambda: fixture.postgres.execute_sql(pending_sql), 60, "one rebuilt partition", 0.02)
    if CONTROL:
        wait_until(is_current, 180, "a finished rebuild")
    stop_replication(fixture, standby)
    assert CONTROL or fixture.postgres.execute_sql(pending_sql), "Expected the replication to stop before the switch"
    wait_until(is_current, 180, "a finished rebuild")

    deleted_id = find_stream_id("deleted", 0)
    fixture.append_record(deleted_id)
    cluster.run_checked("stream", "delete", deleted_id, "--yes")
    count_rows = lambda: int(fixture.postgres.execute_sql("SELECT count(*) FROM report.entries")[0][0])
    assert count_rows() == RECORD_COUNT + 2, "Expected the deleted stream's row before the failover"

    promote_standby(fixture, standby)
    for partition_index in range(2):
        stream_id = find_stream_id("later", partition_index)
        fixture.append_record(stream_id)
        assert fixture.wait_for_record(stream_id, 100)[0] == 0, "Expected the projection to continue"
    wait_until(is_current, 180, "current tables")
    time.sleep(3)
    row_count, errors = count_rows(), [status["error"] for status in fixture.read_partitions()]
    return (
        row_count == RECORD_COUNT + 4 or any(errors),
        "%d rows, or an error that they may be incomplete" % (RECORD_COUNT + 4),
        "%d rows, errors %s" % (row_count, errors),
    )


run_reproduction(check_failover)
