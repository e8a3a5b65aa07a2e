"""An asynchronous standby of a JDBC projection's database, which replaces the primary at its address."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "sources", "lib"))
from reporting import *

# A delay of 0.5 s for each page stands in for a larger table.
SLOW_SOURCE = JDBC_SOURCE.replace(
    "add.amount());", 'add.amount()); if ((record.position() & 1023) == 0) sql.addStatement("SELECT pg_sleep(0.5)");'
)


def start_standby(fixture):
    standby = Postgres("%s/standby-%s" % (fixture.directory, os.urandom(4).hex()), BASE_PORT + 6)
    standby.crash_server()
    shutil.rmtree(standby.directory + "/data")
    arguments = ["-h", "127.0.0.1", "-p", str(fixture.postgres.port), "-U", "postgres", "-R", "-c", "fast", "--no-sync"]
    assert standby.run_program("pg_basebackup", *arguments) == 0, "pg_basebackup: expected exit code 0"
    standby.start_server()
    return standby


def stop_replication(fixture, standby):
    """The standby has every earlier commit, and gets no later one."""
    lsn = fixture.postgres.execute_sql("SELECT pg_current_wal_lsn()")[0][0]
    sql = "SELECT 1 WHERE pg_last_wal_replay_lsn() >= '%s'" % lsn
    wait_until(lambda: standby.execute_sql(sql), 60, "a standby at " + lsn)
    standby.execute_sql("ALTER SYSTEM SET primary_conninfo = ''")
    standby.crash_server()


def promote_standby(fixture, standby):
    fixture.postgres.crash_server()
    standby.port = fixture.postgres.port
    standby.start_server()
    assert standby.run_program("pg_ctl", "-w", "promote") == 0, "pg_ctl promote: expected exit code 0"
    fixture.postgres = standby


def append_history(cluster, stream_id, record_count):
    path = "/v1/streams/" + stream_id
    epoch = require_success(cluster.call_api(path + "/handoff", {"owner": "writer"}))["epoch"]
    for start in range(0, record_count, 1000):
        records = [
            {"requestId": "r%d" % position, "type": "Add", "schemaVersion": 1, "data": {"amount": 1}}
            for position in range(start, start + 1000)
        ]
        body = {"epoch": epoch, "expectedPosition": start, "records": records}
        require_success(cluster.call_api(path + "/records", body))
