#!/usr/bin/env python3
"""After an import of another log and table was abandoned, the import of a complete log skips its marker and waits.

CONTROL=1 does not abandon the other import.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *

SOURCE = "{type: changelog, path: %s.jsonl}"


def reproduce():
    fixture = Fixture()
    for table in ("orders", "claims"):
        append_change("%s/%s.jsonl" % (fixture.directory, table), table, "r", None, {"id": 1}, 1)
    fixture.write_configuration({"orders": "id"}, SOURCE % "orders")
    fixture.start_importer()
    fixture.wait_until_verified()
    if not IS_CONTROL:
        fixture.cluster.run_checked("import", "abort", "legacy", "--abandon")
    with open(fixture.directory + "/claims.jsonl", "a") as file:
        file.write('{"pinlog":"fence"}\n')
    fixture.write_configuration({"claims": "id"}, SOURCE % "claims", name="second")
    try:
        fixture.start_importer("--cutover").wait(40)
    except subprocess.TimeoutExpired:
        pass
    status = fixture.get_import_status("second")
    return status["liveBucketCount"] > 0, "a cutover", [status["phase"], status.get("waitingFor")]


run_reproduction(reproduce)
