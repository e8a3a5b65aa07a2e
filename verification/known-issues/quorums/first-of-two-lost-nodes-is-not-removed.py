#!/usr/bin/env python3
"""All five nodes of a cluster with five replicas are killed, and two never return. `cluster remove --lost` of the first
waits for a quorum, and fails. After the second is removed, the first stays a voter, although it is declared lost.

CONTROL=1 kills only the two lost nodes.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(product_directory, directory + "/cluster", base_port, 5)

    def start_nodes(node_count):
        for index in range(node_count):
            cluster.start_node(index)
        for port in cluster.ports[:node_count]:
            wait_until(lambda: send_request(port, "/health/live")[0] == 200, 120, "a live node")

    start_nodes(5)
    cluster.run_checked("cluster", "init", "--nodes", 5, "--partitions", 1, "--replicas", 5)
    cluster.wait_until_healthy()
    for index in range(3 if is_control else 0, 5):
        cluster.kill_node(index)
    if not is_control:
        start_nodes(3)
    time.sleep(5)
    for index in (3, 4):
        log_message("removing node", index)
        arguments = ("cluster", "remove", cluster.get_address(index), "--lost", "--yes")
        log_message(*cluster.run_command(*arguments, timeout_seconds=70))
    time.sleep(30)
    addresses = [node["node"]["address"] for node in cluster.get_status()["nodes"]]
    if len(addresses) > 3:
        log_message("repeated:", *cluster.run_command("cluster", "remove", cluster.get_address(3), "--lost", "--yes"))
    return "3 members", addresses, len(addresses) == 3


run_reproduction(reproduce)
