#!/usr/bin/env python3
"""Creates archived, deleted, reset and failing workflows on PREVIOUS_INSTALLATION (0.2.0), and upgrades during expiry.

Compares every stream after the restore of each backup, on the previous and the current build.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../maintenance/lib"))
from wallets import *

PREVIOUS_DIRECTORY = os.environ["PREVIOUS_INSTALLATION"]
BACKUP_DIRECTORY = WORK_DIRECTORY + "/backup"
# The JSON of release 0.2.0 lacks these.
LATER_RESET_FIELDS = ("omittedRejectedCount", "omittedIrreversibleCount", "operation")
stream_ids, violations = [], []


def run_step(cluster, *arguments):
    if cluster.run_logged(*arguments, timeout_seconds=90)[0] != 0:
        violations.append(arguments)


def describe_streams(cluster):
    def describe_stream(stream_id):
        status, page = cluster.call_api("/v1/streams/" + stream_id)
        if status == 410:
            status, page = cluster.call_api("/v1/streams/%s?archived" % stream_id)
        for record in page.get("records", []):
            for field in LATER_RESET_FIELDS:
                (record.get("reset") or {}).pop(field, None)
        return status, page.get("records", page.get("code"))

    return {stream_id: describe_stream(stream_id) for stream_id in stream_ids}


def create_streams(cluster, prefix):
    ids = ["wallet/%s%d" % (prefix, index) for index in range(12)]
    stream_ids.extend(ids)
    for stream_id in ids[:8]:
        close_new_wallet(cluster, stream_id)
    for stream_id in ids[8:]:
        cluster.send_signal(stream_id, "Open", owner="owner")
    cluster.send_signal(ids[8], "Charge", close=False)
    cluster.send_signal(ids[9], "Pay", payee=ids[0])
    cluster.send_signal(ids[10], "Pay", payee="unknown/a")
    cluster.send_signal(ids[11], "Credit", cents=5)
    run_step(cluster, "workflow", "reset", ids[11], "--to", 0, "--reason", "test")
    wait_until(lambda: all(map(cluster.is_deleted, ids[:8])), 120, "expired workflows")
    run_step(cluster, "workflow", "delete", stream_ids[len(stream_ids) // 12], "--yes")
    run_step(cluster, "replay", stream_ids[7], "--archived")
    run_step(cluster, "replay", ids[7], "--archived")


def reproduce():
    cluster = Cluster(3, product_directory=PREVIOUS_DIRECTORY).start_cluster(2)
    cluster.run_checked("deploy", build_release("first", PREVIOUS_DIRECTORY, CLASSES=TOTALS % 1))
    policy = ["retention", "set", "wallet", "--closed-after", "1s", "--notice-period", "20s"]
    policy += ["--archive", "file://" + create_directory("archive")]
    cluster.run_checked(*policy)
    expected_streams = []

    def create_backup(prefix):
        create_streams(cluster, prefix)
        run_step(cluster, "backup", "create", BACKUP_DIRECTORY)
        expected_streams.append(describe_streams(cluster))

    create_backup("old")
    cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
    for index in range(3):
        cluster.stop_node(index)
        cluster.start_node(index)
        wait_until(lambda: send_request(cluster.ports[index], "/health/ready")[0] == 200, 150, "a ready node")
        if index == 1:
            create_backup("mixed")
            run_step(cluster, "cluster", "scrub")
    run_step(cluster, "cluster", "finalize-upgrade")
    create_backup("new")
    run_step(cluster, "cluster", "purge")
    create_backup("last")
    cluster.stop_cluster()
    for number, directory in [(2, PREVIOUS_DIRECTORY), (1, PRODUCT_DIRECTORY), (4, PRODUCT_DIRECTORY)]:
        restored = Cluster(1, "restored%d" % number, 10, directory).start_cluster(8)
        run_step(restored, "backup", "restore", BACKUP_DIRECTORY, "--number", number)
        found = describe_streams(restored)
        # The original cluster has erased some archived histories after the backup.
        violations.extend(
            (number, key, found[key])
            for key, value in expected_streams[number - 1].items()
            if found[key] != value and expected_streams[-1][key][0] == 200
        )
        restored.run_logged("workflow", "deliveries", "--refused")
        if number != 4:
            restored.stop_cluster()
    run_step(restored, "backup", "create", BACKUP_DIRECTORY + "2")
    run_step(restored, *policy)
    create_streams(restored, "restored")
    run_step(restored, "backup", "create", BACKUP_DIRECTORY + "2")
    expected = describe_streams(restored)
    restored.stop_cluster()
    second = Cluster(1, "second", 11).start_cluster(16)
    run_step(second, "backup", "restore", BACKUP_DIRECTORY + "2")
    violations.extend(("second", key) for key, value in describe_streams(second).items() if expected[key] != value)
    return not violations, "no violation", violations[:10]


run_reproduction(reproduce)
