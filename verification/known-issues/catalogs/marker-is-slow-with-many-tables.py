#!/usr/bin/env python3
"""A database has TABLE_COUNT empty tables, of which MAPPED_COUNT are mapped. The marker's SQL, during which no system
takes writes, compares every table with every mapped name, once for each mapped name.

CONTROL=1 creates only the mapped tables."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *

MAPPED_COUNT = int(os.environ.get("MAPPED_COUNT", 30))
TABLE_COUNT = MAPPED_COUNT if IS_CONTROL else int(os.environ.get("TABLE_COUNT", 5000))


def check_duration():
    fixture = Fixture()
    postgres = fixture.start_postgres("fsync=off")
    connection = SqlConnection(postgres.port)
    for index in range(TABLE_COUNT):
        connection.execute_sql("CREATE TABLE claims_%d (id int PRIMARY KEY, amount int)" % index)
    connection.execute_sql("ANALYZE")
    tables = {"claims_%d" % index: "id" for index in range(MAPPED_COUNT)}
    fixture.write_configuration(tables, "{type: changelog, path: changes.jsonl}")
    sql = fixture.cluster.run_checked("import", "marker-sql", fixture.configuration, "--dialect", "postgres")
    start_time = time.monotonic()
    postgres.execute_sql(sql)
    duration_seconds = time.monotonic() - start_time
    return duration_seconds < 2, "a marker of empty tables within 2 s", "%.2f s" % duration_seconds


run_reproduction(check_duration)
