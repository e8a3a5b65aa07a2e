#!/usr/bin/env python3
"""`cluster remove --lost` counts a running voter that has no state, and so can never vote, as remaining.

Node 3 joins, its data directory is copied, and it takes over the replicas of node 2. Node 3 returns to that copy while
node 1 is down with an intact disk. The operator declares node 1 lost. That must be refused, because only one voter of
three could vote. Node 1 then starts again, and the operator stops node 3 and declares it lost, as its status says.
CONTROL=1 omits the declaration of node 1.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../maintenance/lib"))
from wallets import *


def declare_lost(cluster, address):
    cluster.run_logged("cluster", "remove", address, "--lost", "--yes", "--timeout", 5, timeout_seconds=40)


def start_live_node(cluster, index):
    cluster.start_node(index)
    wait_until(lambda: send_request(cluster.ports[index], "/health/live")[0] == 200, 90, "a live node %d" % index)


def reproduce():
    cluster = Cluster(3).start_cluster(1)
    cluster.run_checked("cluster", "configure", "--rebalancing", "false")
    epoch = cluster.call_checked("/v1/streams/ledger/a/handoff", {"owner": "billing"})["epoch"]
    record = {"requestId": "first", "type": "Scanned", "schemaVersion": 1, "data": {}}
    cluster.call_checked("/v1/streams/ledger/a/records", {"epoch": epoch, "expectedPosition": 0, "records": [record]})
    cluster.add_nodes(1)
    addresses, copy_directory = cluster.addresses.split(","), WORK_DIRECTORY + "/copy"
    wait_until(lambda: send_request(cluster.ports[3], "/health/ready")[0] == 200, 120, "a ready node 3")
    wait_until(lambda: addresses[3] in json.dumps(cluster.call_checked("/v1/cluster")), 60, "node 3 in the map")
    cluster.signal_node(3, signal.SIGSTOP)
    subprocess.run(["cp", "-a", cluster.get_data_directory(3), copy_directory], check=True)
    cluster.signal_node(3, signal.SIGCONT)
    cluster.run_checked("cluster", "remove", addresses[2], "--yes")
    cluster.kill_node(2)
    cluster.wait_until_healthy()

    cluster.kill_node(1)
    cluster.kill_node(3)
    shutil.rmtree(cluster.get_data_directory(3))
    os.rename(copy_directory, cluster.get_data_directory(3))
    start_live_node(cluster, 3)
    wait_until(lambda: "has no data" in cluster.run_command("cluster", "status")[1], 60, "a replica without data")
    print(cluster.run_command("cluster", "status")[1])
    if not IS_CONTROL:
        declare_lost(cluster, addresses[1])
    with open(cluster.directory + "/node0.log") as log_file:
        is_declared = addresses[1] + ") was declared lost" in log_file.read()
    start_live_node(cluster, 1)
    cluster.kill_node(3)
    declare_lost(cluster, addresses[3])
    status = cluster.call_api("/v1/streams/ledger/a?limit=1", timeout_seconds=30)[0]
    print(cluster.run_command("cluster", "status")[1])
    return (
        status == 200,
        "node 1 is not declared lost, and after its restart a read gives HTTP status 200",
        "declared lost: %s; HTTP status %d" % (is_declared, status),
    )


run_reproduction(reproduce)
