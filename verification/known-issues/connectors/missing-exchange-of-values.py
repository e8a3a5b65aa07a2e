#!/usr/bin/env python3
"""A change log lacks an update that exchanges values between two rows of one entity, which have no integer id. The
cutover goes live with the old values.

CONTROL=1 uses an integer id, so the importer stops with IMPORT_GAP."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def check_cutover():
    fixture = Fixture()
    log_path = fixture.directory + "/changes.jsonl"
    fixture.start_postgres().execute_sql(
        "CREATE TABLE items (id %s PRIMARY KEY, claim_id int, weight int);"
        "INSERT INTO items VALUES ('1', 1, 1), ('2', 1, 2); UPDATE items SET weight = 3 - weight"
        % ("int" if IS_CONTROL else "text")
    )
    for row_id in (1, 2):
        row = {"id": row_id if IS_CONTROL else str(row_id), "claim_id": 1, "weight": row_id}
        append_change(log_path, "items", "r", None, row, 1)
    fixture.write_configuration({"items": "claim_id"}, "{type: changelog, path: changes.jsonl}")
    append_marker(fixture, log_path)
    exit_code = fixture.start_importer("--cutover").wait(120)
    assert exit_code == 0 or "IMPORT_GAP" in fixture.read_importer_log(), fixture.read_importer_log()
    return exit_code != 0, "IMPORT_GAP", fixture.read_importer_log(1)


run_reproduction(check_cutover)
