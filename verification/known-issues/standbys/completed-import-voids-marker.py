#!/usr/bin/env python3
"""An import is abandoned, resynchronized with one more table, and completed, all on one log. The import of another
complete log, which has an equally named table, then skips its marker and waits.

CONTROL=1 configures both tables from the start.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *

SOURCE = "{type: changelog, path: %s.jsonl}"


def append_fence(log_path, cutover_id=None):
    with open(log_path, "a") as file:
        file.write(json.dumps({"pinlog": "fence", **({"cutoverId": cutover_id} if cutover_id else {})}) + "\n")


def check_marker():
    fixture = Fixture()
    tables = {"claims": "id", "orders": "id"}
    for region in ("east", "west"):
        for table in tables:
            append_change("%s/%s.jsonl" % (fixture.directory, region), table, "r", None, {"id": 1}, 1)
    fixture.write_configuration(tables if IS_CONTROL else {"claims": "id"}, SOURCE % "east")
    importer = fixture.start_importer()
    fixture.wait_until_verified()
    fixture.cluster.run_checked("import", "abort", "legacy", "--abandon")
    importer.terminate()
    importer.wait()
    fixture.write_configuration(tables, SOURCE % "east")
    fixture.cluster.start_command("import", "resync", fixture.configuration)
    wait_until(lambda: "resync" in str(fixture.get_import_status()), 60, "a resynchronization")
    fixture.start_importer("--cutover")
    wait_until(lambda: "fence marker" in str(fixture.get_import_status().get("waitingFor")), 60, "a marker request")
    append_fence(fixture.directory + "/east.jsonl", fixture.get_import_status().get("cutoverId"))
    wait_until(lambda: fixture.get_import_status()["phase"].upper() == "COMPLETED", 60, "a completed import")
    append_fence(fixture.directory + "/west.jsonl")
    fixture.write_configuration(tables, SOURCE % "west", name="second")
    try:
        fixture.start_importer("--cutover").wait(40)
    except subprocess.TimeoutExpired:
        pass
    status = fixture.get_import_status("second")
    return status["liveBucketCount"] > 0, "a cutover", [status["phase"], status.get("waitingFor")]


run_reproduction(check_marker)
