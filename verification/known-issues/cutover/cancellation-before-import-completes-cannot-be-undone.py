#!/usr/bin/env python3
"""workflow reset --undo-close must reopen an imported workflow that was cancelled in a live bucket. The trigger is a cancellation
before the import completes. CONTROL=1 cancels after that."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def reproduce():
    fixture = Fixture()
    cluster = fixture.cluster
    fixture.start_postgres()
    fixture.create_claims(100)
    key = next(key for key in range(1, 101) if compute_bucket(key) < 32)
    path = "/v1/workflows/entity/legacy:%d" % key
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    cluster.run_checked("import", "cutover", "--buckets", 256 if IS_CONTROL else 32)
    time.sleep(3)
    assert cluster.call_api(path + "/cancel", {"requestId": "mistake"})[0] == 200, "Expected a cancellation"
    cluster.run_checked("import", "cutover")
    time.sleep(3)
    status, response = cluster.call_api(path + "/reset", {"requestId": "undo", "undoClose": True})
    signal_result = fixture.send_add(key, "first")
    state = fixture.query_entity(key)["state"]
    return (
        (status, signal_result, state["completionCount"]) == (200, "ok", 1),
        "a reopened workflow that has run completeImport once, and accepts a signal",
        "reset: HTTP %d %s; signal: %s; state %s" % (status, response.get("message", ""), signal_result, state),
    )


run_reproduction(reproduce)
