#!/usr/bin/env python3
"""An import from PostgreSQL omits a stored generated column.

CONTROL=1 stores the same value in an ordinary column.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def check_row():
    fixture = Fixture()
    definition = "DEFAULT 20" if IS_CONTROL else "GENERATED ALWAYS AS (price * 2) STORED"
    fixture.start_postgres().execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, price int, total int %s);"
        "ALTER TABLE claims REPLICA IDENTITY FULL; INSERT INTO claims (id, price) VALUES (1, 10)" % definition
    )
    fixture.write_configuration({"claims": "id"})
    exit_code = fixture.start_importer("--cutover").wait(120)
    assert exit_code == 0, "Expected exit code 0, got %d: %s" % (exit_code, fixture.read_importer_log())
    (row,) = fixture.query_entity(1)["state"]["rows"].values()
    return row.get("total") == 20, "a row with the total 20", row


run_reproduction(check_row)
