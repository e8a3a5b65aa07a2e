#!/usr/bin/env python3
"""Upgrades from PREVIOUS_INSTALLATION under load, with a rollback, backups, scrubs and a replaced disk.

Checks the acknowledged signals, the deliveries and a projection, and then the restore of every backup.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../maintenance/lib"))
from wallets import *
import collections, random

PREVIOUS_DIRECTORY = os.environ["PREVIOUS_INSTALLATION"]
WALLET_IDS = ["wallet/%d" % index for index in range(24)]
acknowledged_signals, violations, stop_event = [], [], threading.Event()


def send_signals(cluster):
    while not stop_event.wait(0.1):
        stream_id, request_id = random.choice(WALLET_IDS), os.urandom(8).hex()
        event_type, data = random.choice(
            [("Pay", {"payee": random.choice(WALLET_IDS)})] * 4
            + [("Credit", {"cents": 100}), ("Remind", {"seconds": 1}), ("Charge", {"close": False})]
        )
        body = {"requestId": request_id, "type": event_type, "schemaVersion": 1, "data": data}
        status, response = cluster.call_api("/v1/workflows/%s/signals" % stream_id, body)
        if status == 200:
            acknowledged_signals.append((stream_id, request_id))
        else:
            violations.append((stream_id, status, response))


def check_histories(cluster, label, signals):
    def read_settled_histories():
        histories = {stream_id: cluster.read_records(stream_id) for stream_id in WALLET_IDS}
        counts = collections.Counter(record["type"] for records in histories.values() for record in records)
        return counts["Pay"] == counts["SignalDelivered"] + counts["SignalFailed"] and (histories, counts)

    wait_until(read_settled_histories, 90, "settled deliveries")
    time.sleep(3)
    histories, counts = read_settled_histories()
    stored = collections.Counter((key, record["requestId"]) for key in histories for record in histories[key])
    delivered_count = sum(
        record["type"] == "Credit" and not re.fullmatch("[0-9a-f]{16}", record["requestId"])
        for records in histories.values()
        for record in records
    )
    result = (
        sum(stored[key] != 1 for key in signals),
        delivered_count - counts["Pay"],
        cluster.read_rows("totals")["all"]["cents"] - 100 * counts["Credit"],
    )
    log_message(label, "missing signals, excess deliveries, projection error:", result, dict(counts))
    if any(result):
        violations.append((label, result))
    return histories


def reproduce():
    start_bank()
    jars = [build_release("v%d" % n, PREVIOUS_DIRECTORY, VERSION=n, CLASSES=TOTALS % n) for n in (1, 2, 3)]
    cluster = Cluster(3, product_directory=PREVIOUS_DIRECTORY).start_cluster(2)
    cluster.run_checked("deploy", jars[0])
    for stream_id in WALLET_IDS:
        cluster.send_signal(stream_id, "Open", owner="owner")
    cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
    backup_directory, signal_counts = WORK_DIRECTORY + "/backup", []
    threads = [threading.Thread(target=send_signals, args=[cluster], daemon=True) for _ in range(2)]
    for thread in threads:
        thread.start()

    def run_step(*arguments):
        if cluster.run_logged(*arguments)[0] != 0:
            violations.append(arguments)

    def create_backup():
        signal_counts.append(len(acknowledged_signals))
        run_step("backup", "create", backup_directory)

    def replace_build(index, directory, is_wiped=False):
        cluster.stop_node(index)
        if is_wiped:
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.launcher = directory + "/bin/pinlog"
        cluster.start_node(index)
        cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
        wait_until(lambda: send_request(cluster.ports[index], "/health/ready")[0] == 200, 150, "a ready node")
        cluster.wait_until_healthy()

    create_backup()
    replace_build(0, PRODUCT_DIRECTORY)
    replace_build(1, PRODUCT_DIRECTORY, is_wiped=True)
    run_step("deploy", jars[1])
    create_backup()
    run_step("cluster", "scrub")
    replace_build(0, PREVIOUS_DIRECTORY)
    replace_build(1, PREVIOUS_DIRECTORY)
    run_step("deploy", jars[2])
    run_step("cluster", "scrub")
    for index in range(3):
        replace_build(index, PRODUCT_DIRECTORY)
    create_backup()
    run_step("cluster", "finalize-upgrade")
    close_new_wallet(cluster, "wallet/closed", 0)
    run_step("workflow", "delete", "wallet/closed", "--yes")
    create_backup()
    run_step("cluster", "scrub")
    stop_event.set()
    for thread in threads:
        thread.join()
    original = check_histories(cluster, "original", acknowledged_signals)
    cluster.stop_cluster()
    for number, signal_count in enumerate(signal_counts, 1):
        restored = Cluster(1, "restored%d" % number, 10).start_cluster(4)
        restored.run_checked("backup", "restore", backup_directory, "--number", number)
        histories = check_histories(restored, "backup %d" % number, acknowledged_signals[:signal_count])
        violations.extend(key for key in histories if histories[key][0] != original[key][0])
        restored.stop_cluster()
    return not violations, "no violation", violations[:10]


run_reproduction(reproduce)
