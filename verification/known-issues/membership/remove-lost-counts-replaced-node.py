#!/usr/bin/env python3
"""`cluster remove --lost` counts the former ID of a replaced disk as a remaining voter.

Node 2 restarts with an empty disk, and copies a partition. Meanwhile node 1 stops, with an intact disk. The operator
declares node 1 lost, as the status suggests. That must be refused, because only one voter of three would remain.
Node 1 then starts again, and the operator declares the former ID lost, for which the groups still wait.
CONTROL=1 omits the declaration of node 1. MODE=declared declares the former ID first.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../maintenance/lib"))
from wallets import *

import base64


def reproduce():
    cluster = Cluster(3).start_cluster(1)
    epoch = cluster.call_checked("/v1/streams/ledger/a/handoff", {"owner": "billing"})["epoch"]
    for position in range(150):
        data = base64.b64encode(os.urandom(1 << 20)).decode()
        record = {"requestId": "r%d" % position, "type": "Scanned", "schemaVersion": 1, "dataBase64": data}
        cluster.call_checked(
            "/v1/streams/ledger/a/records", {"epoch": epoch, "expectedPosition": position, "records": [record]}
        )
    addresses = cluster.addresses.split(",")
    status_text = cluster.run_checked("cluster", "status")
    former_id = next(line.split()[0] for line in status_text.splitlines() if addresses[2] in line)
    cluster.kill_node(2)
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.start_node(2)
    wait_until(lambda: os.path.exists(cluster.get_data_directory(2) + "/groups/1"), 90, "a new replica", 0.01)
    cluster.kill_node(1)
    time.sleep(5)
    status_text = cluster.run_checked("cluster", "status")
    print(status_text)
    assert cluster.call_api("/v1/streams/ledger/a?limit=1", timeout_seconds=5)[0] != 200, "the copy has finished"
    if os.environ.get("MODE") == "declared":
        cluster.run_logged("cluster", "remove", former_id, "--lost", "--yes", "--timeout", 5, timeout_seconds=40)
    if not IS_CONTROL:
        cluster.run_logged("cluster", "remove", addresses[1], "--lost", "--yes", "--timeout", 5, timeout_seconds=40)
    with open(cluster.directory + "/node0.log") as log_file:
        is_declared = addresses[1] + ") was declared lost" in log_file.read()
    cluster.start_node(1)
    wait_until(lambda: send_request(cluster.ports[1], "/health/live")[0] == 200, 90, "a live node 1")
    cluster.run_logged("cluster", "remove", former_id, "--lost", "--yes", "--timeout", 5, timeout_seconds=40)
    status = cluster.call_api("/v1/streams/ledger/a?limit=1", timeout_seconds=45)[0]
    print(cluster.run_command("cluster", "status")[1])
    return (
        status == 200,
        "node 1 is not declared lost, and after its restart a read gives HTTP status 200",
        "declared lost: %s; HTTP status %d" % (is_declared, status),
    )


run_reproduction(reproduce)
