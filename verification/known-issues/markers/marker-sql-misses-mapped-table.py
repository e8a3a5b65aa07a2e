#!/usr/bin/env python3
"""A change log's `tables[].name` matches a table in any schema and letter case, and may be `database.table`. The import
accepts such a name, which is then fixed, but the marker's SQL resolves it as an SQL name and fails.

MODE=schema (default) maps legacy.claims as claims. MODE=case maps "Claims" as Claims. CONTROL=1 uses the SQL name."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "cutovers", "lib"))
from change_log import *

SCHEMA, TABLE = ("public", "Claims") if os.environ.get("MODE") == "case" else ("legacy", "claims")
SQL_NAME = '%s."%s"' % (SCHEMA, TABLE)


def check_marker():
    fixture = ChangeLogFixture()
    fixture.log_path = fixture.directory + "/changes.jsonl"
    fixture.start_postgres().execute_sql(
        "CREATE SCHEMA legacy; CREATE TABLE {0} (id int PRIMARY KEY); INSERT INTO {0} VALUES (1)".format(SQL_NAME)
    )
    source = {"db": "postgres", "schema": SCHEMA, "table": TABLE, "lsn": 1, "ts_ms": int(time.time() * 1000)}
    with open(fixture.log_path, "w") as file:
        file.write(json.dumps({"before": None, "after": {"id": 1}, "op": "r", "source": source}) + "\n")
    fixture.write_configuration(
        {"'%s'" % (SQL_NAME if IS_CONTROL else TABLE): "id"}, "{type: changelog, path: changes.jsonl}"
    )
    try:
        exit_code = fixture.cut_over()
    except SqlError as error:
        assert fixture.query_entity(1).get("importing"), "Expected an imported row"
        return False, "a marker", "an imported row, and the SQL error %s" % (error.args,)
    return exit_code == 0, "a marker", fixture.read_importer_log(1)


run_reproduction(check_marker)
