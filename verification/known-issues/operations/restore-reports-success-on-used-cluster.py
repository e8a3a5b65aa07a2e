#!/usr/bin/env python3
"""`backup restore` into a cluster in use exits 0 with "Restored backup 1", but restores no stream.

The cluster was restored from that backup at feature level 2, and has since been written to, upgraded and finalized.
Needs the unpacked release 0.2.0 in PREVIOUS_INSTALLATION. CONTROL=1 omits the finalization.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../stress/lib"))
from cluster import *


def append_record(cluster, position):
    epoch = cluster.call_checked("/v1/streams/ledger/a/handoff", {"owner": "billing"})["epoch"]
    record = {"requestId": "r%d" % position, "type": "Debited", "schemaVersion": 1, "data": {}}
    body = {"epoch": epoch, "expectedPosition": position, "records": [record]}
    cluster.call_checked("/v1/streams/ledger/a/records", body)


def upgrade_node(cluster, product_directory):
    cluster.kill_node(0)
    cluster.launcher = product_directory + "/bin/pinlog"
    cluster.start_node(0)
    cluster.wait_until_healthy()


def reproduce(product_directory, directory, base_port, is_control):
    previous_directory, backup_directory = os.environ["PREVIOUS_INSTALLATION"], directory + "/backup"
    options = dict(node_count=1, is_secured=True, store_heap="384m", worker_heap="256m")
    original = Cluster(previous_directory, directory + "/original", base_port, **options).start_cluster(1)
    original.create_token("monitor", "read")
    append_record(original, 0)
    upgrade_node(original, product_directory)
    original.run_checked("backup", "create", backup_directory)
    original.stop_cluster()

    restored = Cluster(previous_directory, directory + "/restored", base_port + 3, **options).start_cluster(1)
    restored.launcher = product_directory + "/bin/pinlog"
    restored.run_checked("backup", "restore", backup_directory)
    append_record(restored, 1)
    upgrade_node(restored, product_directory)
    if not is_control:
        restored.run_checked("cluster", "finalize-upgrade")
    exit_code, output = restored.run_command("backup", "restore", backup_directory)
    record_count = len(restored.call_checked("/v1/streams/ledger/a")["records"])
    return (
        "a refused restore, or the backup's 1 record",
        "exit code %d, %d records: %s" % (exit_code, record_count, output.splitlines()[-1]),
        exit_code != 0 or record_count == 1,
    )


run_reproduction(reproduce)
