#!/usr/bin/env python3
"""An incremental backup continues another history if both histories end with a deletion at the same log index.

The operator takes a disk snapshot, deletes the wrong stream, returns to the snapshot and deletes the right one.
A backup follows each deletion. The last backup lacks a stream that the cluster has, and revives the deleted one.
CONTROL=1 writes the last backup to a new directory. NODE_COUNT defaults to 1.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../operator/lib"))
from fixture import *

STREAM_IDS = ["ledger/keep", "ledger/erase", "ledger/other"]


def describe_streams(cluster):
    histories = {stream_id: cluster.read_records(stream_id) for stream_id in STREAM_IDS}
    return {key: value if isinstance(value, str) else len(value) for key, value in histories.items()}


def start_and_delete(cluster, stream_id):
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.run_checked("stream", "delete", stream_id, "--yes")
    changes = cluster.list_pages("/v1/changes?waitMs=0", "changes")
    log_message([(change["streamId"], change["logIndex"]) for change in changes if change["kind"] == "DELETED"])


def run_test(installation, directory):
    node_count = int(os.environ.get("NODE_COUNT", 1))
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, node_count).create_cluster(1)
    for stream_id in STREAM_IDS:
        epoch = cluster.call_checked("/v1/streams/%s/handoff" % stream_id, {"owner": "billing"})["epoch"]
        record = {"requestId": "first", "type": "Paid", "schemaVersion": 1, "data": {"cents": 250}}
        cluster.call_checked(
            "/v1/streams/%s/records" % stream_id, {"epoch": epoch, "expectedPosition": 0, "records": [record]}
        )
    cluster.stop_nodes()
    shutil.copytree(cluster.directory, directory + "/snapshot")

    start_and_delete(cluster, "ledger/keep")
    cluster.run_checked("backup", "create", directory + "/backup")
    cluster.stop_nodes()
    shutil.rmtree(cluster.directory)
    os.rename(directory + "/snapshot", cluster.directory)

    start_and_delete(cluster, "ledger/erase")
    backup_directory = directory + ("/new-backup" if IS_CONTROL else "/backup")
    cluster.run_checked("backup", "create", backup_directory)
    cluster.run_checked("backup", "verify", backup_directory)
    expected = describe_streams(cluster)
    cluster.kill_nodes()

    restored = Cluster(installation, directory + "/restored", BASE_PORT + 10, 1).create_cluster(1)
    restored.run_checked("backup", "restore", backup_directory)
    return expected, describe_streams(restored)


run_case(run_test)
