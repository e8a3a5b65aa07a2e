#!/usr/bin/env python3
"""Statements with large parameters and RETURNING fill both socket buffers, and the projection never continues.

pgjdbc sends a whole pipeline before it reads, and neither side has a timeout for a write. CONTROL=1 omits RETURNING.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *
from jdbc_fixture import *

STATEMENT_COUNT = int(os.environ.get("STATEMENT_COUNT", 8))
DOCUMENT_BYTES = int(os.environ.get("DOCUMENT_BYTES", 3_000_000))
WAIT_SECONDS = int(os.environ.get("WAIT_SECONDS", 75))


def run_test(installation, work_directory):
    database = Postgres(work_directory, BASE_PORT + 10)
    url = "jdbc:postgresql://127.0.0.1:%d/postgres?user=reporter" % database.port
    cluster = Cluster(
        installation, work_directory, BASE_PORT, environment={"PINLOG_SECRET_REPORTS": url}
    ).create_cluster()
    insert_sql = "INSERT INTO revisions VALUES (?, ?)" + ("" if IS_CONTROL else " RETURNING *")
    cluster.run_checked("deploy", build_release(installation, work_directory + "/release", insert_sql, STATEMENT_COUNT))
    wait_until(lambda: database.count_revisions() == "0", 60, "the table")
    save_document(cluster, "first", "x" * DOCUMENT_BYTES)
    expected_count = str(STATEMENT_COUNT)
    poll_until(lambda: database.count_revisions() == expected_count, WAIT_SECONDS)
    log_message(
        "Sessions:",
        database.run_sql(
            "SELECT state, wait_event, now() - xact_start FROM pg_stat_activity WHERE application_name = 'pinlog-projection'"
        ),
    )
    log_message("Errors:", read_errors(cluster))
    found_count = database.count_revisions()
    return found_count == expected_count, "%s rows within %d s" % (expected_count, WAIT_SECONDS), found_count + " rows"


run_case(run_test)
