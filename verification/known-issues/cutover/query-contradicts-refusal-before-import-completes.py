#!/usr/bin/env python3
"""Once a signal was refused finally because the workflow is closed, a later query must not find it open. The trigger is a live bucket
of an import that has not completed, with a workflow that completeImport closes. CONTROL=1 completes the import first."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def reproduce():
    fixture = Fixture()
    cluster, postgres = fixture.cluster, fixture.start_postgres()
    fixture.create_claims(100)
    key = next(key for key in range(1, 101) if compute_bucket(key) < 32)
    postgres.execute_sql("UPDATE claims SET revision = -1 WHERE id = %d" % key)
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    cluster.run_checked("import", "cutover", "--buckets", 256 if IS_CONTROL else 32)
    time.sleep(3)
    refusal = cluster.call_api("/v1/workflows/entity/legacy:%d/signals" % key, create_signal("first"))[1]
    assert refusal.get("reason") == "WORKFLOW_CLOSED", "Expected WORKFLOW_CLOSED, found %s" % refusal
    time.sleep(3)
    head = fixture.query_entity(key)
    return (
        head["status"] == "COMPLETED",
        "the status COMPLETED",
        "the signal gets %s; 3 s later, the query gives %s"
        % (refusal, {name: head.get(name) for name in ("status", "position", "importing")}),
    )


run_reproduction(reproduce)
