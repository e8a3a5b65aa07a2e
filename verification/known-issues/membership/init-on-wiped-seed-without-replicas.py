#!/usr/bin/env python3
"""`cluster init` on a wiped single seed starts a second cluster although every member is running and can reach it.

Four nodes have node 0 as their only seed. It is drained for a disk replacement, restarts with an empty disk, and the
provisioning step `cluster init` runs again. With MODE=repaired it is not drained, but stays down beyond the repair
delay. CONTROL=1 omits the drain or the delay.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../maintenance/lib"))
from wallets import *


def start_node(cluster, index):
    with open("%s/node%d.log" % (cluster.directory, index), "ab") as log_file:
        cluster.processes[index] = subprocess.Popen(
            [cluster.launcher, "node", "--data-dir", cluster.get_data_directory(index), "--worker-heap", "256m"]
            + ["--listen", "127.0.0.1:%d" % cluster.ports[index], "--join", "127.0.0.1:%d" % cluster.ports[0]],
            env=cluster.environment,
            stdout=log_file,
            stderr=log_file,
        )
    wait_until(lambda: send_request(cluster.ports[index], "/health/live")[0] == 200, 120, "a live node")


def append_record(port, data):
    epoch = send_request(port, "/v1/streams/ledger/a/handoff", {"owner": "billing"})[1].get("epoch")
    record = {"requestId": data, "type": "Debited", "schemaVersion": 1, "data": data}
    body = {"epoch": epoch, "expectedPosition": 0, "records": [record]}
    return bool(epoch) and send_request(port, "/v1/streams/ledger/a/records", body)[0] == 200


def reproduce():
    cluster = Cluster(4)
    seed_address = "127.0.0.1:%d" % cluster.ports[0]
    for index in range(4):
        start_node(cluster, index)
    cluster.run_checked("cluster", "init", "--address", seed_address, "--nodes", 4, "--partitions", 2)
    cluster.wait_until_healthy()
    assert append_record(cluster.ports[1], "first")
    is_repaired = os.environ.get("MODE") == "repaired"
    if not IS_CONTROL and not is_repaired:
        cluster.run_checked("cluster", "drain", seed_address)
    cluster.kill_node(0)
    if not IS_CONTROL and is_repaired:
        cluster.run_checked("cluster", "configure", "--repair-delay", 10)
        wait_until(lambda: cluster.run_checked("cluster", "status").count("  healthy") == 3, 120, "3 repaired groups")
    shutil.rmtree(cluster.get_data_directory(0))
    start_node(cluster, 0)
    time.sleep(20)
    cluster.run_logged("cluster", "init", "--address", seed_address)
    cluster_ids = {send_request(port, "/v1/cluster")[1].get("clusterId") for port in cluster.ports} - {None, ""}
    is_acknowledged = append_record(cluster.ports[0], "second")
    return (
        len(cluster_ids) == 1 and not is_acknowledged,
        "1 cluster ID, and no second append at position 0",
        "%d cluster IDs; second append acknowledged: %s" % (len(cluster_ids), is_acknowledged),
    )


run_reproduction(reproduce)
