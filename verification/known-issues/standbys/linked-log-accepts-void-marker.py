#!/usr/bin/env python3
"""An import is abandoned after its marker. An import of another table reads the same log through a symbolic link, and
goes live at that void marker.

CONTROL=1 uses the original path.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *

SOURCE = "{type: changelog, path: %s.jsonl}"


def check_marker():
    fixture = Fixture()
    log_path = fixture.directory + "/changes.jsonl"
    for table in ("claims", "orders"):
        append_change(log_path, table, "r", None, {"id": 1}, 1)
    os.symlink(log_path, fixture.directory + "/current.jsonl")
    fixture.write_configuration({"claims": "id"}, SOURCE % "changes")
    fixture.start_importer()
    fixture.wait_until_verified()
    with open(log_path, "a") as file:
        file.write('{"pinlog":"fence"}\n')
    fixture.cluster.run_checked("import", "abort", "legacy", "--abandon")
    fixture.write_configuration({"orders": "id"}, SOURCE % ("changes" if IS_CONTROL else "current"), name="second")
    try:
        fixture.start_importer("--cutover").wait(40)
    except subprocess.TimeoutExpired:
        pass
    status = fixture.get_import_status("second")
    return status["liveBucketCount"] == 0, "no live bucket", [status["phase"], status.get("waitingFor")]


run_reproduction(check_marker)
