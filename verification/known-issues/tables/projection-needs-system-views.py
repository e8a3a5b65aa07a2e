#!/usr/bin/env python3
"""The database has revoked SELECT on pg_views from PUBLIC. A JDBC projection whose user has CREATE on the database
applies no record. With MODE=pg_locks that view is revoked instead, and no role can read pinlog_watermarks.

CONTROL=1 omits the REVOKE."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *


def check_projection(product_directory):
    directory = create_work_directory("tables")
    postgres = Postgres(directory + "/postgres", BASE_PORT + 5)
    postgres.execute_sql("CREATE ROLE writer LOGIN; GRANT CREATE ON DATABASE postgres TO writer")
    if not CONTROL:
        postgres.execute_sql("REVOKE SELECT ON %s FROM PUBLIC" % os.environ.get("MODE", "pg_views"))
    url = "jdbc:postgresql://127.0.0.1:%d/postgres?user=writer" % postgres.port
    cluster = Cluster(product_directory, directory, BASE_PORT, 1, {"PINLOG_SECRET_REPORTS": url}).start_cluster(1)
    source = JDBC_SOURCE % 'type = "counter", jdbcSecret = "reports"'
    cluster.run_checked("deploy", build_jar(product_directory, directory, "first", source))
    require_success(cluster.send_signal("counter/1", "r1", "Add", {"amount": 1}))
    exit_code, output = cluster.run_command("projection", "wait", "report", "counter/1", 0, "--timeout", 20)
    try:
        postgres.execute_sql("SELECT watermark FROM report.pinlog_watermarks")
    except SqlError as error:
        return False, "a readable watermark", error
    return exit_code == 0, "an applied record", output


run_reproduction(check_projection)
