#!/usr/bin/env python3
"""A cluster member whose `access` file is damaged serves /metrics to a revoked token while it cannot reach the metadata group.

docs/security.md says that a member without a copy asks the metadata group, or answers UNAVAILABLE, for every operation.
CONTROL=1 leaves the file intact.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(
        product_directory, directory, base_port, is_secured=True, store_heap="384m", worker_heap="256m"
    ).start_cluster(2)
    token = cluster.create_token("former-monitor", "read")
    cluster.run_checked("token", "revoke", "former-monitor")
    wait_until(
        lambda: all(cluster.send_request("/metrics", token=token, index=index)[0] == 401 for index in range(3)),
        30,
        "status 401 on each node",
    )
    time.sleep(2)
    cluster.stop_cluster()
    if not is_control:
        with open(directory + "/node0/access", "r+b") as file:
            file.seek(-1, os.SEEK_END)
            last_byte = file.read(1)[0]
            file.seek(-1, os.SEEK_END)
            file.write(bytes([last_byte ^ 1]))
    cluster.start_node(0)
    wait_until(lambda: cluster.send_request("/health/live")[0] == 200, 90, "a live node")
    statuses = {path: cluster.send_request(path, token=token)[0] for path in ("/v1/cluster", "/metrics")}
    return "status 401 or 503 for the revoked token", statuses, 200 not in statuses.values()


run_reproduction(reproduce)
