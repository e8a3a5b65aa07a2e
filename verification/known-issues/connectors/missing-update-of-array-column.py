#!/usr/bin/env python3
"""A change log lacks the last update of an array column, which has no checksum. The cutover goes live with the old value.

CONTROL=1 uses an integer column, so the importer stops with IMPORT_GAP.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def check_cutover():
    fixture = Fixture()
    log_path = fixture.directory + "/changes.jsonl"
    fixture.start_postgres().execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, weight %s); INSERT INTO claims VALUES (1, %s)"
        % (("int", "10") if IS_CONTROL else ("int[]", "ARRAY[10]"))
    )
    append_change(log_path, "claims", "r", None, {"id": 1, "weight": 10 if IS_CONTROL else [10]}, 1)
    fixture.postgres.execute_sql("UPDATE claims SET weight = " + ("20" if IS_CONTROL else "ARRAY[20]"))
    fixture.write_configuration({"claims": "id"}, "{type: changelog, path: changes.jsonl}")
    append_marker(fixture, log_path)
    expected = "IMPORT_GAP, and no live bucket"
    if fixture.start_importer("--cutover").wait(120) != 0:
        output = fixture.read_importer_log(10)
        assert "IMPORT_GAP" in output, "Expected exit code 0 or IMPORT_GAP: " + output
        return fixture.get_import_status()["liveBucketCount"] == 0, expected, output
    rows = fixture.query_entity(1)["state"]["rows"]
    return False, expected, "a cutover with %s, verified %s" % (rows, fixture.get_import_status()["verified"])


run_reproduction(check_cutover)
