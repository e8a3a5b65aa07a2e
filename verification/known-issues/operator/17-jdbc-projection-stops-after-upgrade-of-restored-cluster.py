#!/usr/bin/env python3
"""A JDBC projection refuses its own tables after the upgrade of a 0.1.0 cluster that the new command restored.

Usage: SCRIPT INSTALLATION PREVIOUS_INSTALLATION (the unpacked release 0.1.0, also as an environment variable).
CONTROL=1 restores with the command of 0.1.0.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

PROJECTION_SOURCE = """
@Projection(type = "entity", name = "report", version = 1, jdbcSecret = "reports")
class Report implements JdbcProjector<Touch> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE touches (id text)"); }
  public void applyEvent(Touch touch, RecordInfo record, SqlBatch sql) { sql.addStatement("INSERT INTO touches VALUES (?)", record.streamId()); }
}
"""


def run_test(installation, directory):
    previous = get_previous_installation()
    database = Postgres(directory, BASE_PORT + 9)
    # The source cluster has no secret, so only the restored cluster ever writes to the database.
    source = Cluster(previous, directory + "/source", BASE_PORT, 1).create_cluster(2)
    source.run_checked("deploy", build_jar(previous, directory, "entity", IMPORT_SOURCE + PROJECTION_SOURCE))
    source.send_signal("entity/a", "r1", "Touch", {})
    source.run_checked("backup", "create", directory + "/backups")
    source.kill_nodes()

    restored = Cluster(
        previous,
        directory + "/restored",
        BASE_PORT + 5,
        1,
        {"PINLOG_SECRET_REPORTS": "jdbc:postgresql://127.0.0.1:%d/postgres?user=importer" % database.port},
    ).create_cluster(2)
    restored.run_checked(
        "backup", "restore", directory + "/backups", installation=previous if IS_CONTROL else installation
    )

    def count_rows():
        return database.run_sql("SELECT count(*) FROM report.touches")

    wait_until(lambda: count_rows() == "1", 60, "1 projected row")
    restored.replace_build(0, installation)
    restored.send_signal("entity/a", "r2", "Touch", {})
    try:
        wait_until(lambda: count_rows() == "2", 30, "2 projected rows")
    except TimeoutError:
        log_message(restored.call_checked("/v1/projections/report")["partitions"][0]["error"])
    return "2 rows after the upgrade", "%s rows after the upgrade" % count_rows()


run_case(run_test)
