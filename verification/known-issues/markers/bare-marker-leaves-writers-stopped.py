#!/usr/bin/env python3
"""A program answers source.fenceRequestPath with {"pinlog":"fence"}, as for 0.2.0. An import of another log and table
was abandoned earlier, so the cutover skips that marker while the legacy writers are stopped.

CONTROL=1 does not abandon the other import.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *


def check_cutover():
    fixture = Fixture()
    append_change(fixture.directory + "/other.jsonl", "orders", "r", None, {"id": 1}, 1)
    fixture.write_configuration({"orders": "id"}, "{type: changelog, path: other.jsonl}", name="other")
    fixture.start_importer()
    wait_until(lambda: fixture.get_import_status("other").get("copiedRowCount"), 120, "an imported row")
    if not IS_CONTROL:
        log_message(fixture.cluster.run_checked("import", "abort", "--abandon", "other"))
    log_path = fixture.directory + "/changes.jsonl"
    append_change(log_path, "claims", "r", None, {"id": 1}, 1)
    fixture.write_configuration({"claims": "id"}, "{type: changelog, path: changes.jsonl, fenceRequestPath: request}")
    importer = fixture.start_importer("--cutover")
    wait_until(lambda: os.path.exists(fixture.directory + "/request"), 120, "source.fenceRequestPath")
    with open(log_path, "a") as file:
        file.write('{"pinlog":"fence"}\n')
    wait_until(
        lambda: importer.poll() is not None or "Skipping the fence marker" in fixture.read_importer_log(1000),
        120,
        "an accepted or a skipped marker",
    )
    log_message(fixture.read_importer_log(20))
    phase = fixture.get_import_status()["phase"]
    return phase == "COMPLETED", "the phase COMPLETED", phase


run_reproduction(check_cutover)
