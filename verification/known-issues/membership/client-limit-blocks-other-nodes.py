#!/usr/bin/env python3
"""A node at its limit of client connections keeps leading, but refuses the connections of other nodes and workers.

Node 0 may open 4,096 files, and clients hold 1,600 HTTP connections to it. MODE=peer (default) restarts node 1, and
sends signals through it. MODE=worker kills the worker of node 0. CONTROL=1 holds 1,400 connections.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../maintenance/lib"))
from wallets import *
import resource

WALLET_COUNT = 16


def hold_connections(port, connections):
    """Replaces closed connections and keeps the others from their idle timeout, as a connection pool does."""
    while True:
        for connection in connections:
            try:
                connection.request("GET", "/health/live")
                connection.getresponse().read()
            except (OSError, http.client.HTTPException):
                connection.close()
        time.sleep(1)


def count_failed_signals(port):
    def send_credit(index):
        body = {"requestId": os.urandom(8).hex(), "type": "Credit", "schemaVersion": 1, "data": {"cents": 1}}
        results.append(send_request(port, "/v1/workflows/wallet/%d/signals" % index, body, 45))

    results = []
    threads = [threading.Thread(target=send_credit, args=[index]) for index in range(WALLET_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    failures = [result for result in results if result[0] != 200]
    log_message("Port %d: %d failures %s" % (port, len(failures), failures[:1]))
    return len(failures)


def reproduce():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    cluster = start_application(3, 4)
    for index in range(WALLET_COUNT):
        cluster.send_signal("wallet/%d" % index, "Open", owner="owner")
    connections = [
        http.client.HTTPConnection("127.0.0.1", cluster.ports[0], timeout=10)
        for _ in range(1400 if IS_CONTROL else 1600)
    ]
    is_worker_killed = os.environ.get("MODE") == "worker"
    if not is_worker_killed:
        cluster.stop_node(1)
    threading.Thread(target=hold_connections, args=[cluster.ports[0], connections], daemon=True).start()
    time.sleep(15)
    if is_worker_killed:
        os.kill(cluster.get_node_pids(0)[1], signal.SIGKILL)
    else:
        cluster.start_node(1)
    time.sleep(45)
    log_message("Readiness of node 1:", send_request(cluster.ports[1], "/health/ready"))
    print(cluster.run_command("cluster", "status", "--address", "127.0.0.1:%d" % cluster.ports[2])[1])
    counts = [count_failed_signals(port) for port in cluster.ports[1:]]
    return counts == [0, 0], "no failed signal through nodes 1 and 2", "%s of %d failed" % (counts, WALLET_COUNT)


run_reproduction(reproduce)
