#!/usr/bin/env python3
"""A cutover is aborted after its marker was appended, and the log misses the next update. The marker of the second
cutover reveals that with IMPORT_GAP. The operator abandons the import and starts a new one from the same log, which
goes live at the first marker and is reported as verified, although another marker follows it.

CONTROL=1 removes the cutoverId from the second marker before the new import starts."""
import os, re, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *

SOURCE = "{type: changelog, path: changes.jsonl}"


def check_cutover():
    fixture = Fixture()
    postgres = fixture.start_postgres()
    log_path = fixture.directory + "/changes.jsonl"

    def is_marker_requested(name="legacy"):
        status = fixture.get_import_status(name)
        return status.get("importerRunning") and "fence marker" in str(status.get("waitingFor"))

    postgres.execute_sql("CREATE TABLE claims (id int PRIMARY KEY, status text); INSERT INTO claims VALUES (1, 'OPEN')")
    append_change(log_path, "claims", "r", None, {"id": 1, "status": "OPEN"}, 1)
    fixture.write_configuration({"claims": "id"}, SOURCE)
    importer = fixture.start_importer("--cutover")
    wait_until(is_marker_requested, 120, "a request for the first marker")
    importer.terminate()
    importer.wait()
    append_marker(fixture, log_path)
    fixture.cluster.run_checked("import", "abort", "legacy")
    postgres.execute_sql("UPDATE claims SET status = 'PAID'")

    importer = fixture.start_importer("--cutover")
    wait_until(is_marker_requested, 120, "a request for the second marker")
    append_marker(fixture, log_path)
    assert importer.wait(120) != 0 and "IMPORT_GAP" in fixture.read_importer_log(), fixture.read_importer_log()
    fixture.cluster.run_checked("import", "abort", "legacy", "--abandon")
    if IS_CONTROL:
        with open(log_path) as file:
            text = re.sub(r'"cutoverId": "[^"]+"', '"cutoverId": ""', file.read())
        with open(log_path, "w") as file:
            file.write(text)

    fixture.write_configuration({"claims": "id"}, SOURCE, name="second")
    importer = fixture.start_importer("--cutover")
    wait_until(lambda: importer.poll() is not None or is_marker_requested("second"), 120, "an exit or a marker request")
    try:
        importer.wait(20)
    except subprocess.TimeoutExpired:
        pass
    status = fixture.get_import_status("second")
    state = fixture.cluster.call_api("/v1/workflows/entity/second:1")[1].get("state")
    found = "phase %s, verified %s, failure %s, state %s" % (
        status["phase"],
        status["verified"],
        status["failure"],
        state,
    )
    return status["liveBucketCount"] == 0, "no live bucket, because the source has the status PAID", found


run_reproduction(check_cutover)
