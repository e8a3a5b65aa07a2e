#!/usr/bin/env python3
"""Two projections write to one database as different users. Each has CREATE on the database, as documented.

CONTROL=1 gives both projections the same user.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from harness import *

PROJECTION_SOURCE = """
@Projection(type = "note", name = "%(name)s", version = 1, jdbcSecret = "%(name)s")
final class Projector_%(name)s implements JdbcProjector<Write> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE notes (id text)"); }
  public void applyEvent(Write write, RecordInfo record, SqlBatch sql) {
    sql.addStatement("INSERT INTO notes VALUES (?)", record.streamId());
  }
}
"""
NAMES = ("billing", "audit")


def run_test(install_directory, work_directory):
    base_port = get_base_port(22240)
    database = Postgres(work_directory + "/database", base_port + 5)
    environment = {}
    for name in NAMES:
        database.execute_sql("CREATE ROLE %s LOGIN; GRANT CREATE ON DATABASE postgres TO %s" % (name, name))
        environment["PINLOG_SECRET_" + name.upper()] = "jdbc:postgresql://127.0.0.1:%d/postgres?user=%s" % (
            database.port,
            NAMES[0] if IS_CONTROL else name,
        )
    cluster = Cluster(install_directory, work_directory + "/cluster", base_port, environment=environment).start_cluster(
        2
    )
    cluster.run_checked(
        "deploy",
        build_release(
            install_directory,
            work_directory,
            "v1",
            NOTE_SOURCE + "".join(PROJECTION_SOURCE % {"name": name} for name in NAMES),
        ),
    )
    cluster.send_signal("note/1", "r1", "Write", {"text": "", "last": False})
    count_rows = lambda: {name: database.execute_sql("SELECT count(*) FROM %s.notes" % name) for name in NAMES}
    expected = {name: "1" for name in NAMES}
    poll_until(lambda: count_rows() == expected, 20)
    log_message(cluster.run_command("projection", "list")[1])
    return expected, count_rows()


run_scenario(run_test)
