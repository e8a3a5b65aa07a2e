#!/usr/bin/env python3
"""A node is down while a token is revoked, and returns while its peers are down. It serves /metrics to that token.

CONTROL=1 stops the node after the revocation.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(product_directory, directory, base_port, is_secured=True, store_heap="384m", worker_heap="256m")
    cluster.start_cluster(1)
    token = cluster.create_token("former-monitor", "read")

    def read_metrics_status(index):
        return cluster.send_request("/metrics", token=token, index=index)[0]

    wait_until(lambda: read_metrics_status(2) == 200, 30, "status 200 before the revocation")
    if not is_control:
        cluster.kill_node(2)
    cluster.run_checked("token", "revoke", "former-monitor")
    wait_until(lambda: all(read_metrics_status(index) == 401 for index in cluster.processes), 30, "status 401")
    # A node stores its copy of the revocations once a second.
    time.sleep(3)
    cluster.stop_cluster()
    cluster.start_node(2)
    wait_until(lambda: cluster.send_request("/health/live", index=2)[0] == 200, 90, "a live node")
    time.sleep(10)
    status = read_metrics_status(2)
    assert status in (200, 401, 503), "Expected status 200, 401 or 503, got %d" % status
    return "status 401 or 503 for the revoked token", "status %d" % status, status != 200


run_reproduction(reproduce)
