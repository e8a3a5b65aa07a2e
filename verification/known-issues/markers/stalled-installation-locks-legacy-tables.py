#!/usr/bin/env python3
"""The first `import start` stalls while it sends its installation script, which holds ACCESS EXCLUSIVE on the mapped
tables. No timeout ends that transaction, so every legacy read and write waits, and so does another `import start`.

MODE=pause (default) sends SIGSTOP to the importer; the table has 200 partitions. MODE=network drops the connection's
bytes after the first 8 KiB of the script; the table is an ordinary one.
CONTROL=1 kills the importer instead, which closes the connection."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *

IS_PAUSE = IS_CONTROL or os.environ.get("MODE", "pause") == "pause"
PROXY_PORT = BASE_PORT + 6
LOCKS_SQL = "SELECT pid FROM pg_locks WHERE relation = %s AND mode = 'AccessExclusiveLock' AND granted"
stalled_sockets = []


def forward_bytes(source, target):
    try:
        while data := source.recv(8192):
            target.sendall(data)
            if not stalled_sockets and b"IN ACCESS EXCLUSIVE MODE" in data:
                stalled_sockets.extend([source, target])
                return
        if source not in stalled_sockets:
            target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def run_proxy(database_port):
    listener = socket.create_server(("127.0.0.1", PROXY_PORT))
    while True:
        client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", database_port))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def check_legacy_read():
    fixture = Fixture()
    postgres = fixture.start_postgres()
    if IS_PAUSE:
        postgres.execute_sql("CREATE TABLE claims (id int PRIMARY KEY) PARTITION BY HASH (id)")
        for index in range(200):
            postgres.execute_sql(
                "CREATE TABLE claims_{0} PARTITION OF claims FOR VALUES WITH (MODULUS 200, REMAINDER {0})".format(index)
            )
        fixture.write_configuration({"claims": "id"})
    else:
        postgres.execute_sql("CREATE TABLE claims (id int PRIMARY KEY)")
        threading.Thread(target=run_proxy, args=(postgres.port,), daemon=True).start()
        url = "jdbc:postgresql://127.0.0.1:%d/postgres" % PROXY_PORT
        fixture.write_configuration({"claims": "id"}, '{type: postgres, url: "%s", user: postgres}' % url)
    table_oid = postgres.execute_sql("INSERT INTO claims VALUES (1) RETURNING 'claims'::regclass::oid")[0][0]
    monitor = SqlConnection(postgres.port)
    importer = fixture.start_importer()
    wait_until(lambda: monitor.execute_sql(LOCKS_SQL % table_oid), 120, "the installation's lock", 0.002)
    importer.send_signal(signal.SIGSTOP if IS_PAUSE and not IS_CONTROL else signal.SIGKILL)
    fixture.start_importer()
    expected = "a legacy read succeeds within 60 s"
    try:
        return True, expected, postgres.execute_sql("SET lock_timeout = '60s'; SELECT count(*) FROM claims")
    except SqlError as error:
        sessions = monitor.execute_sql(
            "SELECT state, wait_event, now() - xact_start FROM pg_stat_activity"
            " WHERE application_name = 'pinlog-import' AND xact_start IS NOT NULL"
        )
        return False, expected, "%s; the importers' sessions are %s" % (error.args, sessions)


run_reproduction(check_legacy_read)
