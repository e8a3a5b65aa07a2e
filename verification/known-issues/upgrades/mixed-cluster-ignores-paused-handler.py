#!/usr/bin/env python3
"""After `--ramp 0`, owners on release 0.2.0, in PREVIOUS_INSTALLATION, run the current release's handler for the paused
version. Only the leader of the metadata group is upgraded.

CONTROL=1 upgrades both nodes.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from wallets import *


def reproduce():
    cluster = Cluster(2, product_directory=os.environ["PREVIOUS_INSTALLATION"]).start_cluster(4)
    status = cluster.call_checked("/v1/cluster")
    leader_id = status["groups"][0]["group"]["replicaNodeIds"][0]
    address = next(node["node"]["address"] for node in status["nodes"] if node["node"]["nodeId"] == leader_id)
    for index in (0, 1) if IS_CONTROL else [cluster.addresses.split(",").index(address)]:
        cluster.replace_build(index, PRODUCT_DIRECTORY)
    wait_until(lambda: cluster.call_checked("/v1/cluster")["balanced"], 120, "a balanced cluster")
    cluster.run_checked("deploy", build_handler_release(1, "faulty"))
    ramped_jar = build_handler_release(2, "fixed")
    cluster.run_checked("deploy", ramped_jar, "--ramp", 90)
    stream_ids = open_ramped_wallets(cluster)
    plan = cluster.run_checked("deploy", ramped_jar, "--ramp", 0)
    assert "supplies" in plan, "Expected a supplier in the plan, got " + plan
    results = collect_charge_results(cluster, stream_ids)
    return results == {"fixed"}, {"fixed"}, results


run_reproduction(reproduce)
