#!/usr/bin/env python3
"""Three nodes have node 0 as their only seed. It restarts with an empty disk while the others are down, and
`cluster init` runs again. Two clusters then acknowledge different records at one position.

CONTROL=1 keeps the other nodes running.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../stress/lib"))
from cluster import *


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(product_directory, directory, base_port, store_heap="384m", worker_heap="256m")
    seed_address = "127.0.0.1:%d" % base_port

    def start_nodes(*indexes):
        for index in indexes:
            cluster.start_node(index, seed_address)
        for index in indexes:
            wait_until(lambda: cluster.send_request("/health/live", index=index)[0] == 200, 120, "a live node")

    def append_record(request_id):
        """Returns whether node 0 acknowledged the record at position 0."""
        epoch = cluster.send_request("/v1/streams/ledger/a/handoff", {"owner": "billing"})[1].get("epoch")
        body = {"epoch": epoch, "expectedPosition": 0, "records": [create_signal(request_id, "Debited")]}
        return bool(epoch) and cluster.send_request("/v1/streams/ledger/a/records", body)[0] == 200

    start_nodes(0, 1, 2)
    cluster.run_checked("cluster", "init", "--address", seed_address, "--nodes", 3, "--partitions", 1)
    cluster.wait_until_healthy()
    assert append_record("first"), "Expected an acknowledged record"
    for index in (0,) if is_control else (0, 1, 2):
        cluster.kill_node(index)
    shutil.rmtree(directory + "/node0")
    start_nodes(0)
    log_message(*cluster.run_command("cluster", "init", "--address", seed_address))
    is_acknowledged = append_record("second")
    return "no second record at position 0", "acknowledged: %s" % is_acknowledged, not is_acknowledged


run_reproduction(reproduce)
