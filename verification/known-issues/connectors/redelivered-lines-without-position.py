#!/usr/bin/env python3
"""A connector redelivers two updates that cancel out. They have no log position, so the workflow gets both twice.

CONTROL=1 gives each line a position.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def check_changes():
    fixture = Fixture(source=COUNT_SOURCE)
    log_path = fixture.directory + "/changes.jsonl"
    fixture.start_postgres().execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, status text); INSERT INTO claims VALUES (1, 'OPEN')"
    )
    open_row, held_row = {"id": 1, "status": "OPEN"}, {"id": 1, "status": "HELD"}
    for lsn, change in enumerate([("r", None, open_row), ("u", open_row, held_row), ("u", held_row, open_row)], 1):
        append_change(log_path, "claims", *change, lsn if IS_CONTROL else None)
    with open(log_path, "r+") as file:
        file.writelines(file.readlines()[1:])
    fixture.write_configuration({"claims": "id"}, "{type: changelog, path: changes.jsonl}")
    append_marker(fixture, log_path)
    exit_code = fixture.start_importer("--cutover").wait(120)
    assert exit_code == 0, "Expected exit code 0, got %d: %s" % (exit_code, fixture.read_importer_log())
    change_count = fixture.query_entity(1)["state"]["changeCount"]
    found = "%d changes, verified %s" % (change_count, fixture.get_import_status()["verified"])
    return change_count == 3, "3 changes", found


run_reproduction(check_changes)
