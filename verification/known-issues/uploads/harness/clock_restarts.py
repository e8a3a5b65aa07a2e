#!/usr/bin/env python3
"""Changes one clock of a two-node cluster, restarts each node, and corrects the clock. Steps must be refused only
after both restarts, and every signal, timer and effect must be applied once. Needs faketime."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../retention/lib"))
from wallets import *
from concurrent.futures import ThreadPoolExecutor

STREAM_IDS = ["wallet/%d" % index for index in range(12)]
OFFSET_PATH = WORK_DIRECTORY + "/offset"


def set_clock_offset(offset):
    with open(OFFSET_PATH + ".tmp", "w") as file:
        file.write(offset + "\n")
    os.replace(OFFSET_PATH + ".tmp", OFFSET_PATH)


def reproduce():
    set_clock_offset("+0")
    cluster, problems = Cluster(2), []
    environment = dict(create_clock_environment(""), FAKETIME_TIMESTAMP_FILE=OFFSET_PATH, FAKETIME_CACHE_DURATION="1")
    del environment["FAKETIME"]
    cluster.node_environments[1] = environment
    cluster.start_cluster(4).run_checked("deploy", build_release("first", BACKOFF_MS=200, CLASSES=TOTALS % 1))
    for stream_id in STREAM_IDS + ["wallet/payee"]:
        cluster.send_signal(stream_id, "Open", owner="owner")

    def send_reminder(stream_id):
        body = {"requestId": os.urandom(8).hex(), "type": "Remind", "schemaVersion": 1, "data": {"seconds": 2592000}}
        return send_request(cluster.ports[0], "/v1/workflows/%s/signals" % stream_id, body)

    def check_phase(name, expected_count):
        time.sleep(4)
        with ThreadPoolExecutor(len(STREAM_IDS)) as pool:
            responses = list(pool.map(send_reminder, STREAM_IDS))
        count = sum(status == 200 for status, _ in responses)
        status = cluster.call_checked("/v1/cluster")
        log_message(name, count, "accepted; healthy, balanced:", status["healthy"], status["balanced"], responses[0])
        if count != expected_count:
            problems.append((name, count))

    def restart_node(index):
        cluster.stop_node(index)
        cluster.start_node(index)
        wait_until(lambda: send_request(cluster.ports[index], "/health/ready")[0] == 200, 90, "a ready node")

    set_clock_offset("-91d")
    check_phase("wrong clock", 12)
    restart_node(0)
    check_phase("restart of the correct node", 12)
    for stream_id in STREAM_IDS:
        cluster.send_signal(stream_id, "Charge", close=False)
        cluster.send_signal(stream_id, "Pay", payee="wallet/payee")
    cluster.send_signal("wallet/payee", "Remind", seconds=15)
    restart_node(1)
    start_bank()
    check_phase("restart of both nodes", 0)
    cluster.run_logged("cluster", "status")
    log_message("query:", cluster.call_api("/v1/workflows/wallet/0", timeout_seconds=5))
    set_clock_offset("+0")
    check_phase("corrected clock", 12)
    expected = dict.fromkeys(STREAM_IDS, ["charged", "paid"]) | {"wallet/payee": ["credited"] * 12 + ["reminded"]}

    def read_entries():
        return {key: sorted(cluster.query_workflow(key)["state"]["entries"]) for key in expected}

    if not poll_until(lambda: read_entries() == expected, 60):
        problems.append(read_entries())
    if cluster.read_rows("totals") != {"all": {"cents": 1200}}:
        problems.append(cluster.read_rows("totals"))
    times_ms = [record["timeMs"] for key in expected for record in cluster.read_records(key)]
    problems += [time_ms for time_ms in times_ms if abs(time_ms / 1000 - time.time()) > 3600]
    return not problems, "no problem", problems


run_reproduction(reproduce)
