#!/usr/bin/env python3
"""Two stopped voters of three are declared lost, each through a node that is running alone. Once both have
returned with intact disks, an acknowledged record cannot be read.

CONTROL=1 omits the second declaration.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../stress/lib"))
from cluster import *


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(product_directory, directory, base_port, store_heap="384m", worker_heap="256m")
    cluster.start_cluster(1)
    epoch = cluster.call_checked("/v1/streams/ledger/a/handoff", {"owner": "billing"})["epoch"]
    body = {"epoch": epoch, "expectedPosition": 0, "records": [create_signal("first", "Debited")]}
    cluster.call_checked("/v1/streams/ledger/a/records", body)

    def declare_lost(lost_index, running_index):
        """Returns whether the declaration was refused. The removal that follows it times out without a quorum."""
        cluster.start_node(running_index)
        wait_until(lambda: cluster.send_request("/health/live", index=running_index)[0] == 200, 120, "a live node")
        lost_address, address = ("127.0.0.1:%d" % (base_port + index) for index in (lost_index, running_index))
        arguments = (lost_address, "--lost", "--yes", "--timeout", 10, "--address", address)
        _, output = cluster.run_command("cluster", "remove", *arguments)
        log_message(output)
        cluster.kill_node(running_index)
        return "to remain" in output

    for index in range(3):
        cluster.kill_node(index)
    assert not declare_lost(2, 0), "Expected the first declaration to be accepted"
    if not is_control:
        declare_lost(0, 1)
    for index in range(3):
        cluster.start_node(index)
    deadline = time.time() + 45
    while (status := cluster.send_request("/v1/streams/ledger/a", index=1)[0]) != 200 and time.time() < deadline:
        time.sleep(1)
    return "status 200", "status %s" % status, status == 200


run_reproduction(reproduce)
