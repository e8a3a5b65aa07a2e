#!/usr/bin/env python3
"""A connection that hangs while the projection sends a large page is never replaced: socketTimeout covers only reads.

A proxy stops forwarding on one connection, as a failed primary or a stalled pooler does. New connections work.
CONTROL=1 uses a small document, so that the projection hangs in a read instead.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *
from jdbc_fixture import *

SOCKET_TIMEOUT_SECONDS = 10
WAIT_SECONDS = int(os.environ.get("WAIT_SECONDS", 60))
STATEMENT_COUNT = 2
DOCUMENT_BYTES = 100 if IS_CONTROL else 3_000_000
MARKER = b"stall-here"


class StallingProxy:
    """Stops reading from the first client that sends MARKER, and closes that client's session on the server."""

    def __init__(self, port, target_port):
        self.stalled_socket = None
        self.listener = socket.create_server(("127.0.0.1", port))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        threading.Thread(target=self.accept_connections, args=(target_port,), daemon=True).start()

    def accept_connections(self, target_port):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", target_port))
            except OSError:
                client.close()
                continue
            for source, target in ((client, server), (server, client)):
                threading.Thread(target=self.copy_bytes, args=(source, target), daemon=True).start()

    def copy_bytes(self, source, target):
        try:
            while chunk := source.recv(1 << 16):
                if MARKER in chunk and self.stalled_socket is None:
                    self.stalled_socket = source
                    break
                target.sendall(chunk)
            if target is not self.stalled_socket:
                target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def run_test(installation, work_directory):
    database = Postgres(work_directory, BASE_PORT + 10)
    proxy = StallingProxy(BASE_PORT + 11, database.port)
    url = "jdbc:postgresql://127.0.0.1:%d/postgres?user=reporter&socketTimeout=%d" % (
        BASE_PORT + 11,
        SOCKET_TIMEOUT_SECONDS,
    )
    cluster = Cluster(
        installation, work_directory, BASE_PORT, environment={"PINLOG_SECRET_REPORTS": url}
    ).create_cluster()
    jar_path = build_release(
        installation, work_directory + "/release", "INSERT INTO revisions VALUES (?, ?)", STATEMENT_COUNT
    )
    cluster.run_checked("deploy", jar_path)
    wait_until(lambda: database.count_revisions() == "0", 60, "the table")
    save_document(cluster, "first", MARKER.decode() + "x" * DOCUMENT_BYTES)
    wait_until(lambda: proxy.stalled_socket, 30, "a stalled connection")
    start_time = time.monotonic()
    poll_until(lambda: database.count_revisions() == str(STATEMENT_COUNT), WAIT_SECONDS)
    elapsed_seconds = time.monotonic() - start_time
    log_message("Errors:", read_errors(cluster))
    found_count = database.count_revisions()
    return (
        found_count == str(STATEMENT_COUNT),
        "%d rows soon after socketTimeout=%d" % (STATEMENT_COUNT, SOCKET_TIMEOUT_SECONDS),
        "%s rows after %.0f s" % (found_count, elapsed_seconds),
    )


run_case(run_test)
