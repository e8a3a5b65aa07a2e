#!/usr/bin/env python3
"""A change log ends with the marker of an abandoned import's first cutover. The writers resume, and the connector has not
logged their update. A new import of that log goes live at the marker, and is reported as verified.

CONTROL=1 logs the update before the new import starts."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *

SOURCE = "{type: changelog, path: changes.jsonl}"


def check_cutover():
    fixture = Fixture()
    postgres = fixture.start_postgres()
    log_path = fixture.directory + "/changes.jsonl"
    postgres.execute_sql("CREATE TABLE claims (id int PRIMARY KEY, status text); INSERT INTO claims VALUES (1, 'OPEN')")
    append_change(log_path, "claims", "r", None, {"id": 1, "status": "OPEN"}, 1)
    fixture.write_configuration({"claims": "id"}, SOURCE)
    importer = fixture.start_importer("--cutover")
    wait_until(lambda: "fence marker" in str(fixture.get_import_status().get("waitingFor")), 120, "a marker request")
    importer.terminate()
    importer.wait()
    append_marker(fixture, log_path)
    fixture.cluster.run_checked("import", "abort", "legacy", "--abandon")
    postgres.execute_sql("UPDATE claims SET status = 'PAID'")
    if IS_CONTROL:
        append_change(log_path, "claims", "u", {"id": 1, "status": "OPEN"}, {"id": 1, "status": "PAID"}, 2)
    fixture.write_configuration({"claims": "id"}, SOURCE, name="second")
    try:
        fixture.start_importer("--cutover").wait(30)
    except subprocess.TimeoutExpired:
        pass
    status = fixture.get_import_status("second")
    found = "phase %(phase)s, verified %(verified)s" % status
    return status["liveBucketCount"] == 0, "no live bucket before a new marker", found


run_reproduction(check_cutover)
