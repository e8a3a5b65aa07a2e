#!/usr/bin/env python3
"""An increment continues another history of a partition that had no record in the previous backup.

The node returns to a disk snapshot from before that backup. Below the backup's log index it then starts a workflow and
deletes another, whose notice period ends before the next backup. CONTROL=1 has a notice period of one hour.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../maintenance/lib"))
from wallets import *

BACKUP_DIRECTORY = WORK_DIRECTORY + "/backup"
SNAPSHOT_DIRECTORY = WORK_DIRECTORY + "/snapshot"


def advance_log(cluster, entry_count):
    for _ in range(entry_count):
        cluster.call_checked("/v1/streams/ledger/a/handoff", {"owner": "billing"})


def reproduce():
    cluster = start_application(1, 1)
    notice_period = "1h" if IS_CONTROL else "1s"
    cluster.run_checked("retention", "set", "wallet", "--closed-after", "90d", "--notice-period", notice_period)
    cluster.stop_node(0)
    shutil.copytree(cluster.get_data_directory(0), SNAPSHOT_DIRECTORY)
    cluster.start_node(0)
    cluster.wait_until_healthy()
    advance_log(cluster, 30)
    cluster.run_checked("backup", "create", BACKUP_DIRECTORY)
    cluster.stop_node(0)
    shutil.rmtree(cluster.get_data_directory(0))
    os.rename(SNAPSHOT_DIRECTORY, cluster.get_data_directory(0))
    cluster.start_node(0)
    cluster.wait_until_healthy()
    cluster.send_signal("wallet/kept", "Open", owner="owner")
    close_new_wallet(cluster, "wallet/deleted")
    cluster.call_checked("/v1/workflows/wallet/deleted", method="DELETE")
    advance_log(cluster, 40)
    time.sleep(6)
    log_message(cluster.run_checked("backup", "create", BACKUP_DIRECTORY))
    cluster.run_checked("backup", "verify", BACKUP_DIRECTORY)
    cluster.stop_cluster()
    restored = Cluster(1, "restored", 1).start_cluster(1)
    restored.run_checked("backup", "restore", BACKUP_DIRECTORY)
    statuses = [restored.call_api("/v1/workflows/wallet/" + key)[0] for key in ("kept", "deleted")]
    return statuses == [200, 410], "the statuses [200, 410] of the kept and the deleted workflow", statuses


run_reproduction(reproduce)
