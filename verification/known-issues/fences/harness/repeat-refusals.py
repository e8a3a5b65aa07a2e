#!/usr/bin/env python3
"""Repeats a fixed set of refused requests under pauses and restarts. Afterwards each must get its refusal at once.

A leaked pending attempt would block the refusals of its request. OLD_INSTALLATION runs node 0 with that release.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../retention/lib"))
from cluster import *
import collections, random
from concurrent.futures import ThreadPoolExecutor
from wallets import build_release

OLD_INSTALLATION = os.environ.get("OLD_INSTALLATION")
STREAM_COUNT = 6


def list_requests():
    for index in range(STREAM_COUNT):
        path = "/v1/workflows/wallet/%d/" % index
        yield path + "signals", {"requestId": "credit", "type": "Credit", "schemaVersion": 1, "data": {"cents": 1}}
        yield path + "cancel", {"requestId": "cancel"}
        yield path + "reset", {"requestId": "reset", "undoSignal": "Pay"}
        yield "/v1/streams/order/%d/records" % index, {
            "epoch": 1,
            "expectedPosition": 5,
            "records": [{"requestId": "append", "type": "Placed", "schemaVersion": 1, "data": {}}],
        }


def reproduce():
    first_installation = OLD_INSTALLATION or PRODUCT_DIRECTORY
    cluster = Cluster(3, product_directory=first_installation).start_cluster(4)
    cluster.run_checked("deploy", build_release("first", first_installation))
    cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
    for index in (1, 2) if OLD_INSTALLATION else ():
        cluster.stop_node(index)
        cluster.start_node(index)
        cluster.wait_until_healthy()
    for index in range(STREAM_COUNT):
        cluster.send_signal("wallet/%d" % index, "Open", owner="owner")
        cluster.send_signal("wallet/%d" % index, "Close")
    requests = [(path, body, cluster.call_api(path, body)[1]["code"]) for path, body in list_requests()]
    log_message([cluster.call_api(path, body) for path, body, _ in requests[:4]])
    stop_event, outcomes = threading.Event(), collections.Counter()

    def send_load():
        while not stop_event.wait(0.01):
            path, body, _ = random.choice(requests)
            response = send_request(random.choice(cluster.ports), path, body, 3)[1]
            outcomes[response.get("code"), response.get("reason")] += 1

    with ThreadPoolExecutor(16) as pool:
        for _ in range(16):
            pool.submit(send_load)
        for round_index in range(9):
            pids = cluster.get_node_pids(round_index % 3)[round_index % 2 :]
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                for pid in pids:
                    subprocess.run(["kill", "-%d" % signal_number, str(pid)])
                time.sleep(2.5)
        stop_event.set()
    cluster.wait_until_healthy()
    log_message(dict(outcomes))
    failures = []
    for stopped_index in range(3):
        cluster.stop_node(stopped_index)
        for path, body, code in requests:
            response = cluster.call_api(path, body, timeout_seconds=14)[1]
            if response.get("code") != code:
                failures.append((path, response))
                log_message(failures[-1])
        cluster.start_node(stopped_index)
        cluster.wait_until_healthy()
    return not failures, "the original refusals", failures or "the original refusals"


run_reproduction(reproduce)
