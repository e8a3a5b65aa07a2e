#!/usr/bin/env python3
"""A new import goes live at the marker of an aborted cutover, and is reported as verified although the writers resumed.

The connector has not logged their update. MODE=abort (default) abandons the first import only after the second starts.
MODE=resync abandons it first, and reuses its name for another log. CONTROL=1 only abandons it first.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *

MODE = os.environ.get("MODE", "abort")
SOURCE = "{type: changelog, path: %s.jsonl}"


def reproduce():
    fixture = Fixture()
    postgres = fixture.start_postgres()
    log_path = fixture.directory + "/changes.jsonl"
    postgres.execute_sql("CREATE TABLE claims (id int PRIMARY KEY, status text); INSERT INTO claims VALUES (1, 'OPEN')")
    append_change(log_path, "claims", "r", None, {"id": 1, "status": "OPEN"}, 1)
    fixture.write_configuration({"claims": "id"}, SOURCE % "changes")
    importer = fixture.start_importer("--cutover")
    wait_until(lambda: "fence marker" in str(fixture.get_import_status().get("waitingFor")), 120, "a marker request")
    importer.terminate()
    importer.wait()
    append_marker(fixture, log_path)
    fixture.cluster.run_checked("import", "abort", "legacy")
    postgres.execute_sql("UPDATE claims SET status = 'PAID'")
    if IS_CONTROL or MODE == "resync":
        fixture.cluster.run_checked("import", "abort", "legacy", "--abandon")
    if MODE == "resync" and not IS_CONTROL:
        append_change(fixture.directory + "/other.jsonl", "orders", "r", None, {"id": 1}, 1)
        fixture.write_configuration({"orders": "id"}, SOURCE % "other")
        fixture.cluster.start_command("import", "resync", fixture.configuration)
        wait_until(lambda: fixture.get_import_status()["phase"].upper() != "ABANDONED", 60, "a resynchronization")
    fixture.write_configuration({"claims": "id"}, SOURCE % "changes", name="second")
    importer = fixture.start_importer()
    wait_until(lambda: fixture.get_import_status("second").get("importerRunning"), 60, "a second import")
    if MODE == "abort" and not IS_CONTROL:
        fixture.cluster.run_checked("import", "abort", "legacy", "--abandon")
    fixture.cluster.start_command("import", "cutover", "second")
    try:
        importer.wait(30)
    except subprocess.TimeoutExpired:
        pass
    status = fixture.get_import_status("second")
    state = fixture.cluster.call_api("/v1/workflows/entity/second:1")[1].get("state")
    found = [status["phase"], "verified=%s" % status["verified"], status.get("waitingFor"), state]
    return status["liveBucketCount"] == 0, "no live bucket, because the source has the status PAID", found


run_reproduction(reproduce)
