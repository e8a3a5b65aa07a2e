#!/usr/bin/env python3
"""A node loses power while it sends a JDBC projection's statements, so the database keeps its session and its locks.
The next owner's secret has been rotated to another login of the same group role, which PostgreSQL does not allow to end
that session.

CONTROL=1 grants pg_signal_backend and pg_read_all_stats."""
import os, socket, sys, threading, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

PROXY_PORT = BASE_PORT + 6
SYNC_MESSAGE = b"S\0\0\0\4"
is_stalled = threading.Event()
stalled_sockets = []


def forward_bytes(source, target):
    """Drops the end of the first pipeline that inserts payment/2, and keeps that connection open."""
    try:
        while data := source.recv(65536):
            if not is_stalled.is_set() and b"payment/2" in data and data.endswith(SYNC_MESSAGE):
                target.sendall(data[: -len(SYNC_MESSAGE)])
                stalled_sockets.extend([source, target])
                is_stalled.set()
                return
            target.sendall(data)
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


def check_recovery(product_directory):
    fixture = Fixture(product_directory)
    cluster, postgres = fixture.cluster, fixture.postgres
    threading.Thread(target=run_proxy, args=(postgres.port,), daemon=True).start()

    def restart_with_user(user):
        cluster.environment.update(
            PINLOG_SECRET_REPORTS="jdbc:postgresql://127.0.0.1:%d/postgres?user=%s" % (PROXY_PORT, user)
        )
        cluster.kill_node(0)
        cluster.start_node(0)
        cluster.wait_until_healthy()

    postgres.execute_sql(
        "CREATE ROLE billing; GRANT CREATE ON DATABASE postgres TO billing;"
        "CREATE ROLE billing_1 LOGIN IN ROLE billing; ALTER ROLE billing_1 SET role = billing;"
        "CREATE ROLE billing_2 LOGIN IN ROLE billing; ALTER ROLE billing_2 SET role = billing"
    )
    if CONTROL:
        postgres.execute_sql("GRANT pg_signal_backend, pg_read_all_stats TO billing")
    restart_with_user("billing_1")
    fixture.deploy_release("first", JDBC_SOURCE % 'type = "payment", version = 1, jdbcSecret = "reports"')
    fixture.append_record("payment/1")
    assert fixture.wait_for_record("payment/1")[0] == 0
    fixture.append_record("payment/2")
    assert is_stalled.wait(30), "Expected a pipeline with payment/2"
    start_time = time.monotonic()
    restart_with_user("billing_2")
    exit_code, output = fixture.wait_for_record("payment/2", 90)
    sessions = postgres.execute_sql(
        "SELECT usename, state, wait_event, now() - state_change FROM pg_stat_activity WHERE wait_event = 'ClientRead'"
    )
    return (
        exit_code == 0,
        "payment/2 is applied within 90 s",
        "after %d s: %s; sessions %s" % (time.monotonic() - start_time, output, sessions),
    )


run_reproduction(check_recovery)
