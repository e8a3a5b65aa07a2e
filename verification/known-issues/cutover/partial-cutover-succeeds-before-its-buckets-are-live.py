#!/usr/bin/env python3
"""import cutover --buckets N must not succeed while one of the first N buckets takes legacy writes.
The trigger is an aborted cutover that left other buckets live. CONTROL=1 rolls those back."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def reproduce():
    fixture = Fixture()
    cluster, postgres = fixture.cluster, fixture.start_postgres()
    fixture.create_claims(2000)
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    keys = [key for key in range(1, 2001) if compute_bucket(key) == 0]
    # This transaction keeps bucket 0 from being fenced.
    batch_job = SqlConnection(postgres.port)
    batch_job.execute_sql("BEGIN; UPDATE claims SET revision = 1 WHERE id = %d" % keys[0])
    cluster.start_command("import", "cutover")
    wait_until(lambda: fixture.get_import_status()["liveBucketCount"] >= 20, 60, "20 live buckets", 0.05)
    cluster.run_checked("import", "rollback" if IS_CONTROL else "abort")
    canary = cluster.start_command("import", "cutover", "--buckets", 4)
    try:
        canary.wait(10)
    except subprocess.TimeoutExpired:
        batch_job.execute_sql("COMMIT")
        canary.wait(60)
    legacy_result = postgres.try_write("UPDATE claims SET revision = 1 WHERE id = %d" % keys[1])
    signal_result = fixture.send_add(keys[1], "first")
    return (
        canary.returncode != 0 or (legacy_result, signal_result) == ("PL001", "ok"),
        "after exit code 0, bucket 0 gives PL001 and accepts a signal",
        "exit code %d (%s); legacy write: %s; signal: %s"
        % (canary.returncode, canary.stdout.read().strip().splitlines()[-1], legacy_result, signal_result),
    )


run_reproduction(reproduce)
