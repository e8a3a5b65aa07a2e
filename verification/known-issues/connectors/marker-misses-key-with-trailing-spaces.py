#!/usr/bin/env python3
"""The stream key is `char(3)` in one table and `char(5)` in another, so the source holds it with and without trailing
spaces. The marker does not name it, so one entity goes live as two workflows.

CONTROL=1 uses `char(3)` in both tables, so the entity has one stream.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def check_cutover():
    fixture = Fixture()
    log_path = fixture.directory + "/changes.jsonl"
    width = 3 if IS_CONTROL else 5
    fixture.start_postgres().execute_sql(
        "CREATE TABLE claims (id int, owner char(3) PRIMARY KEY); INSERT INTO claims VALUES (1, 'abc');"
        "CREATE TABLE notes (id int, owner char(%d) PRIMARY KEY REFERENCES claims); INSERT INTO notes VALUES (1, 'abc')"
        % width
    )
    append_change(log_path, "claims", "r", None, {"id": 1, "owner": "abc"}, 1)
    append_change(log_path, "notes", "r", None, {"id": 1, "owner": "abc".ljust(width)}, 1)
    fixture.write_configuration({"claims": "owner", "notes": "owner"}, "{type: changelog, path: changes.jsonl}")
    append_marker(fixture, log_path)
    expected = "one stream, or a refusal that names the key"
    if fixture.start_importer("--cutover").wait(120) != 0:
        output = fixture.read_importer_log(10)
        assert "spelling" in output, "Expected exit code 0 or the ambiguous key: " + output
        return fixture.get_import_status()["liveBucketCount"] == 0, expected, output
    stream_ids = [head["streamId"] for head in fixture.cluster.list_heads()]
    found = "a cutover with %s, verified %s" % (stream_ids, fixture.get_import_status()["verified"])
    return len(stream_ids) == 1, expected, found


run_reproduction(check_cutover)
