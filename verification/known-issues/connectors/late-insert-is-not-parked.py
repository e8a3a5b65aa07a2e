#!/usr/bin/env python3
"""A change that follows a change log's marker is quarantined. If it is the first row of an entity, nothing is parked, and
a signal starts the workflow from the initial state. CONTROL=1 adds the row to an entity that has a stream."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def check_quarantine():
    fixture = Fixture()
    log_path, key = fixture.directory + "/changes.jsonl", 1 if IS_CONTROL else 2
    append_change(log_path, "payments", "r", None, {"id": 1, "claim_id": 1}, 1)
    with open(log_path, "a") as file:
        file.write('{"pinlog":"fence"}\n')
    append_change(log_path, "payments", "c", None, {"id": 2, "claim_id": key}, 2)
    fixture.write_configuration({"payments": "claim_id"}, "{type: changelog, path: changes.jsonl}")
    output = fixture.cluster.run_command("import", "start", fixture.configuration, "--cutover")[1]
    assert "1 changes quarantined" in output, output
    status, response = fixture.cluster.send_signal("entity/legacy:%d" % key, "r1", "Touch", {"close": False})
    return (
        response.get("code") == "STREAM_PARKED",
        "STREAM_PARKED, as the importer reports: " + output.splitlines()[-1].split(". These")[-1].strip(),
        "HTTP %d, state %s" % (status, fixture.query_entity(key).get("state")),
    )


run_reproduction(check_quarantine)
