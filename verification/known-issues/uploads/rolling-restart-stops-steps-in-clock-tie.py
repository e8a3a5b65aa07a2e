#!/usr/bin/env python3
"""In a rolling restart of two nodes, the first returns 120 s ahead, and the cluster reports itself healthy. After the
second node's restart, it refuses every step. Needs faketime.

CONTROL=1 keeps the clock correct.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from wallets import *
from concurrent.futures import ThreadPoolExecutor

STREAM_COUNT = 12


def count_accepted_signals(cluster, prefix):
    def open_wallet(index):
        body = {"requestId": "open", "type": "Open", "schemaVersion": 1, "data": {"owner": "owner"}}
        return cluster.call_api("/v1/workflows/wallet/%s-%d/signals" % (prefix, index), body, timeout_seconds=10)[0]

    with ThreadPoolExecutor(STREAM_COUNT) as pool:
        return list(pool.map(open_wallet, range(STREAM_COUNT))).count(200)


def restart_node(cluster, index):
    cluster.wait_until_healthy()
    cluster.stop_node(index)
    cluster.start_node(index)
    wait_until(lambda: send_request(cluster.ports[index], "/health/ready")[0] == 200, 90, "a ready node")


def reproduce():
    cluster = start_application(node_count=2, partition_count=4)
    if not IS_CONTROL:
        cluster.node_environments[1] = create_clock_environment("+120")
    restart_node(cluster, 1)
    assert count_accepted_signals(cluster, "before") == STREAM_COUNT, "Expected no refusal after the first restart"
    restart_node(cluster, 0)
    accepted_count = count_accepted_signals(cluster, "after")
    return accepted_count == STREAM_COUNT, "%d accepted signals" % STREAM_COUNT, accepted_count


run_reproduction(reproduce)
