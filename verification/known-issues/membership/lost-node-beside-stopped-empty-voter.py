#!/usr/bin/env python3
"""All three nodes stop, and node 1 loses its disk. Node 2 is declared lost by mistake, which is accepted. An
acknowledged record is then unreadable for good, although two disks have it.

CONTROL=1 starts node 1 before the declaration, which is then refused.
"""
import os, re, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../stress/lib"))
from cluster import *


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(product_directory, directory, base_port, store_heap="384m", worker_heap="256m")
    cluster.start_cluster(1)
    epoch = cluster.call_checked("/v1/streams/ledger/a/handoff", {"owner": "billing"})["epoch"]
    body = {"epoch": epoch, "expectedPosition": 0, "records": [create_signal("first", "Debited")]}
    cluster.call_checked("/v1/streams/ledger/a/records", body)

    def start_node(index):
        cluster.start_node(index)
        wait_until(lambda: cluster.send_request("/health/live", index=index)[0] == 200, 120, "a live node")

    def declare_lost(node):
        log_message(*cluster.run_command("cluster", "remove", node, "--lost", "--yes", "--address", addresses[0]))

    addresses = ["127.0.0.1:%d" % (base_port + index) for index in range(3)]
    former_id = re.search(r"(?m)^(\w{16}) +" + addresses[1], cluster.run_checked("cluster", "status")).group(1)
    for index in range(3):
        cluster.kill_node(index)
    shutil.rmtree(directory + "/node1")
    start_node(0)
    if is_control:
        start_node(1)
    declare_lost(addresses[2])
    if not is_control:
        start_node(1)
    cluster.start_node(2)
    time.sleep(10)
    declare_lost(former_id)
    deadline = time.time() + 45
    while (status := cluster.send_request("/v1/streams/ledger/a")[0]) != 200 and time.time() < deadline:
        time.sleep(1)
    return "status 200", "status %s" % status, status == 200


run_reproduction(reproduce)
