#!/usr/bin/env python3
"""A change log of PostgreSQL 15 lacks a stored generated column. The import is reported as verified.

CONTROL=1 uses an ordinary column, which the log has.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "finalization", "lib"))
from standby import *


def check_status():
    fixture = Fixture()
    log_path = fixture.directory + "/changes.jsonl"
    fixture.start_postgres().execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, net int, gross int %s); INSERT INTO claims VALUES (1, 10)"
        % ("DEFAULT 20" if IS_CONTROL else "GENERATED ALWAYS AS (net * 2) STORED")
    )
    append_change(log_path, "claims", "r", None, {"id": 1, "net": 10, **({"gross": 20} if IS_CONTROL else {})}, 1)
    fixture.write_configuration({"claims": "id"}, "{type: changelog, path: changes.jsonl}")
    append_marker(fixture, log_path)
    exit_code = fixture.start_importer("--cutover").wait(120)
    log_message(exit_code, fixture.read_importer_log(10))
    rows = fixture.query_entity(1)["state"]["rows"]
    is_verified = fixture.get_import_status()["verified"]
    return "gross" in str(rows) or not is_verified, "the column gross, or verified false", [rows, is_verified]


run_reproduction(check_status)
