#!/usr/bin/env python3
"""The stream key has a domain over `citext`, and the source holds it as abc and ABC. The marker does not name it, so one
entity goes live as two workflows.

CONTROL=1 uses `citext` itself, so the importer stops.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def check_cutover():
    fixture = Fixture()
    log_path = fixture.directory + "/changes.jsonl"
    fixture.start_postgres().execute_sql(
        "CREATE EXTENSION citext; CREATE DOMAIN user_name AS citext;"
        "CREATE TABLE claims (id int PRIMARY KEY, owner %s); INSERT INTO claims VALUES (1, 'abc'), (2, 'ABC')"
        % ("citext" if IS_CONTROL else "user_name")
    )
    for row_id, owner in enumerate(("abc", "ABC"), 1):
        append_change(log_path, "claims", "r", None, {"id": row_id, "owner": owner}, 1)
    fixture.write_configuration({"claims": "owner"}, "{type: changelog, path: changes.jsonl}")
    append_marker(fixture, log_path)
    expected = "a refusal that names the key, and no live bucket"
    if fixture.start_importer("--cutover").wait(120) != 0:
        output = fixture.read_importer_log(10)
        assert "abc" in output.lower(), "Expected exit code 0 or the ambiguous key: " + output
        return fixture.get_import_status()["liveBucketCount"] == 0, expected, output
    stream_ids = [head["streamId"] for head in fixture.cluster.list_heads()]
    return False, expected, "a cutover with %s, verified %s" % (stream_ids, fixture.get_import_status()["verified"])


run_reproduction(check_cutover)
