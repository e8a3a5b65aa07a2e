#!/usr/bin/env python3
"""A workflow has a signal whose request ID is 32 hexadecimal digits, like that of a delivery at feature level 1.
In a cluster that an earlier release initialized, its deletion fails while another partition has no quorum.

CONTROL=1 uses another request ID.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *


def reproduce():
    cluster = start_upgraded_cluster(4, 4, os.environ["PREVIOUS_INSTALLATION"])
    cluster.run_checked("deploy", build_release("first"))
    stream_ids = ["wallet/%d" % index for index in range(12)]
    for stream_id in stream_ids:
        cluster.send_signal(stream_id, "Open", "open" if IS_CONTROL else "a" * 32, owner="owner")
        cluster.send_signal(stream_id, "Close")
    status = cluster.call_checked("/v1/cluster")
    # The metadata group keeps its quorum.
    surviving_ids = status["groups"][0]["group"]["replicaNodeIds"][:2]
    for node in status["nodes"]:
        if node["node"]["nodeId"] not in surviving_ids:
            cluster.kill_node(cluster.addresses.split(",").index(node["node"]["address"]))
    port = cluster.ports[min(cluster.processes)]
    served_id = next(key for key in stream_ids if send_request(port, "/v1/streams/" + key, None, 3)[0] == 200)
    status, response = cluster.call_api("/v1/workflows/" + served_id, method="DELETE", timeout_seconds=30)
    return status == 200, "a deletion with status 200", (status, response)


run_reproduction(reproduce)
