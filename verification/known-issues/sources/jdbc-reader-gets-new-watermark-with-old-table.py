#!/usr/bin/env python3
"""A statement names a table before `pinlog_watermarks`, and a rebuild switches the schema between the two lookups. The
watermark that it returns covers a record that the table lacks. A lock on a third table delays the second lookup.

CONTROL=1 names the view first.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from reporting import *
from concurrent.futures import ThreadPoolExecutor

RELATIONS = [
    "(SELECT count(*) AS row_count FROM report.entries) AS entries",
    "(SELECT count(*) FROM settings) AS settings",
    "(SELECT max(watermark) AS watermark FROM report.pinlog_watermarks) AS progress",
]


def check_read(product_directory):
    fixture = Fixture(product_directory)
    execute_sql = fixture.postgres.execute_sql
    fixture.append_record("payment/1")
    fixture.deploy_release("first", JDBC_SOURCE % 'type = "payment", version = 1, jdbcSecret = "reports"')
    assert fixture.wait_for_record("payment/1")[0] == 0, "Expected the projection to apply payment/1"
    table_query = "SELECT 'report.entries'::regclass::oid"
    table_id = execute_sql(table_query)
    execute_sql("CREATE TABLE settings ()")
    lock_holder = SqlConnection(fixture.postgres.port)
    lock_holder.execute_sql("BEGIN; LOCK TABLE settings")
    try:
        query = "SELECT row_count, watermark FROM " + ", ".join(reversed(RELATIONS) if CONTROL else RELATIONS)
        reader = ThreadPoolExecutor().submit(execute_sql, query)
        wait_until(lambda: execute_sql("SELECT 1 FROM pg_locks WHERE NOT granted"), 30, "a blocked reader")
        fixture.cluster.start_command("projection", "rebuild", "report")
        wait_until(lambda: execute_sql(table_query) != table_id, 60, "a schema switch")
        fixture.append_record("payment/2")
        assert fixture.wait_for_record("payment/2", 45)[0] == 0, "Expected the projection to apply payment/2"
    finally:
        lock_holder.execute_sql("COMMIT")
    row_count, watermark = (int(value or 0) for value in reader.result()[0])
    log_index = fixture.cluster.read_records("payment/2")[0]["logIndex"]
    return (
        row_count == 2 or watermark < log_index,
        "2 rows, or a watermark below %d" % log_index,
        "row count %d at watermark %d" % (row_count, watermark),
    )


run_reproduction(check_read)
