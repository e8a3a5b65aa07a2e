#!/usr/bin/env python3
"""A transaction that is open during `import start` commits a row whose stream key is NULL. The precondition check has
not seen it, the trigger is not installed yet, and no chunk's range contains NULL. The import drops the row and is `verified`.
CONTROL=1 commits the row before the start, which is then refused as documented."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *

ROW_COUNT = 2000


def check_null_key():
    fixture = Fixture(source=COUNT_SOURCE)
    postgres = fixture.start_postgres()
    postgres.execute_sql(
        """CREATE TABLE payments (id int PRIMARY KEY, claim_id int); CREATE INDEX ON payments (claim_id);
        INSERT INTO payments SELECT number, number %% 100 FROM generate_series(1, %d) number"""
        % ROW_COUNT
    )
    writer = SqlConnection(postgres.port)
    writer.execute_sql("BEGIN; INSERT INTO payments VALUES (0, NULL)" + ("; COMMIT" if IS_CONTROL else ""))
    # Any table with more than one chunk is affected. With the default chunkRows, that takes 50,000 rows.
    fixture.write_configuration({"payments": "claim_id"}, extra="copy: {chunkRows: 700}")
    importer = fixture.start_importer("--cutover")
    if not IS_CONTROL:
        wait_until(
            lambda: postgres.execute_sql("SELECT 1 FROM pg_locks WHERE NOT granted"),
            60,
            "the installation's lock request",
            0.02,
        )
        writer.execute_sql("COMMIT")
    exit_code = importer.wait(120)
    status = fixture.get_import_status()
    is_refused = exit_code != 0 and "NULL" in fixture.read_importer_log() and not status.get("liveBucketCount")
    return (
        is_refused,
        "an error for the NULL key before any bucket is live, because only %d of %d rows have a stream"
        % (ROW_COUNT, ROW_COUNT + 1),
        "exit code %d: %.250s" % (exit_code, fixture.read_importer_log(1)),
    )


run_reproduction(check_null_key)
