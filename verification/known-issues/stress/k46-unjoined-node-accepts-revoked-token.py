#!/usr/bin/env python3
"""K46: a node with an empty data directory accepts a revoked token until it has joined its cluster.

A node's disk is replaced while the other nodes are stopped. A revoked admin token then reads the node's
metrics and status.
CONTROL=1 keeps the node's data directory.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(
        product_directory, directory, base_port, is_secured=True, store_heap="384m", worker_heap="256m"
    ).start_cluster(2)
    token = cluster.create_token("former-operator", "admin")
    cluster.run_checked("token", "revoke", "former-operator")
    wait_until(
        lambda: all(cluster.send_request("/metrics", token=token, index=index)[0] == 401 for index in range(3)),
        30,
        "status 401 on each node",
    )
    time.sleep(2)
    cluster.stop_cluster()
    if not is_control:
        shutil.rmtree(directory + "/node0")
    cluster.start_node(0)
    wait_until(lambda: cluster.send_request("/health/live")[0] == 200, 90, "a live node")
    statuses = {
        path: cluster.send_request(path, token=token)[0] for path in ("/metrics", "/openapi.yaml", "/v1/cluster")
    }
    return "no status 200 for the revoked token", statuses, 200 not in statuses.values()


run_reproduction(reproduce)
