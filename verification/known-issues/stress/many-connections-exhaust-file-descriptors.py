#!/usr/bin/env python3
"""Idle client connections use up a node's file descriptors, and the node exits at its next log segment or flush.

Three nodes run with a limit of 4,096 open files. A client with a connection leak opens 4,200 idle connections to each
node, and sends no token. Another client keeps appending over connections that it opened earlier.
CONTROL=1 opens 2,000 connections to each node.
"""
import os, resource, socket, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

FILE_LIMIT = int(os.environ.get("FILE_LIMIT", 4096))


def reproduce(product_directory, directory, base_port, is_control):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = Cluster(product_directory, directory, base_port, is_secured=True, worker_heap="256m").start_cluster(8)
    for process in cluster.processes.values():
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))
    epoch = cluster.call_checked("/v1/streams/ledger/a/handoff", {"owner": "writer"})["epoch"]
    position = 0

    def append_record(timeout_seconds):
        body = {
            "epoch": epoch,
            "expectedPosition": position,
            "records": [create_signal("r%d" % position, "Scanned", os.urandom(100_000).hex())],
        }
        return cluster.call_api("/v1/streams/ledger/a/records", body, timeout_seconds=timeout_seconds)

    for index in range(3):
        cluster.send_request("/v1/streams/ledger/a", index=index)
    while position < 5:
        position += append_record(30)[0] == 200
    sockets = []
    for port in cluster.ports:
        for _ in range(2000 if is_control else FILE_LIMIT + 104):
            connection = socket.socket()
            connection.setblocking(False)
            connection.connect_ex(("127.0.0.1", port))
            sockets.append(connection)
    time.sleep(3)
    log_message("open files:", [len(os.listdir("/proc/%d/fd" % process.pid)) for process in cluster.processes.values()])
    list_exit_codes = lambda: [process.poll() for process in cluster.processes.values()]
    deadline = get_time() + 50
    while get_time() < deadline and position < 800 and None in list_exit_codes():
        position += append_record(0)[0] == 200
    for connection in sockets:
        connection.close()
    time.sleep(3)
    exit_codes = list_exit_codes()
    status, response = append_record(20)
    print(
        "\n".join(
            [
                line[:240]
                for line in cluster.read_logs().splitlines()
                if line.startswith("java.io.UncheckedIOException") or " ERROR " in line
            ][:12]
        )
    )
    if exit_codes != [None] * 3:
        for index, exit_code in enumerate(exit_codes):
            if exit_code is not None:
                cluster.start_node(index)
        head = cluster.call_api("/v1/streams/ledger/a?limit=1", timeout_seconds=90)[1].get("head")
        log_message("after a restart, with %d acknowledged appends:" % position, head)
    return (
        "each node keeps running, and an append succeeds once the connections are closed",
        "exit codes %s after %d appends; the next append got status %d" % (exit_codes, position, status),
        exit_codes == [None] * 3 and status == 200,
    )


run_reproduction(reproduce)
