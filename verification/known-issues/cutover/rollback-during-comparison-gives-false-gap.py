#!/usr/bin/env python3
"""An import rollback while the importer compares the live buckets after a resynchronization must not stop the import with IMPORT_GAP:
no change is lost. CONTROL=1 rolls back after that comparison."""

# Intermittent: it is a race.
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *

ROW_COUNT = 2000


def reproduce():
    fixture = Fixture()
    cluster, postgres = fixture.cluster, fixture.start_postgres()
    fixture.create_claims(ROW_COUNT)
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    cluster.run_checked("import", "cutover", "--buckets", 200)
    # The rate limit stands in for a large source.
    fixture.write_configuration({"claims": "id"}, extra="verification: {maxRowsPerSecond: 200}")
    cluster.run_checked("import", "resync", fixture.configuration)
    fixture.start_importer()
    wait_until(lambda: fixture.get_import_status()["phase"] == "STREAMING", 60, "a complete copy")
    if IS_CONTROL:
        wait_until(lambda: fixture.get_import_status()["verified"], 120, "a verified import")
    time.sleep(1)
    cluster.run_checked("import", "rollback")
    postgres.execute_sql("UPDATE claims SET revision = revision + 1")
    time.sleep(2)
    wait_until(
        lambda: fixture.get_import_status()["verified"] or fixture.importer.poll() is not None,
        120,
        "a verified import or a stopped importer",
    )
    failure = fixture.get_import_status()["failure"]
    return failure is None, "a running importer", "failure: %s" % failure


run_reproduction(reproduce)
