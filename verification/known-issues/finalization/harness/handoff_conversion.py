#!/usr/bin/env python3
"""Retries handoffs and deletes streams while the handoffs of release 0.2.0 are converted, and then purges.

Needs PREVIOUS_INSTALLATION set to an unpacked release 0.2.0.
MODE lists the concurrent actions, separated by commas: split, backup, purge, kill, pause.
"""
import os, random, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "retention", "lib"))
from cluster import *
from concurrent.futures import ThreadPoolExecutor

ACTIONS = os.environ.get("MODE", "split,backup,purge").split(",")
HANDOFF_COUNT = int(os.environ.get("HANDOFF_COUNT", 20000))
NODE_COUNT = int(os.environ.get("NODE_COUNT", 3))
DELETED_MARKER = "erasedcustomer"


def get_stream_path(index):
    return "/v1/streams/ledger/%s%s%d" % (DELETED_MARKER if index % 100 == 7 else "kept", "k" * 300, index)


def check_conversion():
    cluster = Cluster(NODE_COUNT, product_directory=os.environ["PREVIOUS_INSTALLATION"]).start_cluster(1)
    violations, latencies, stop_event = [], [], threading.Event()

    def hand_off(index):
        body = {"owner": "billing", "expectedEpoch": 0, "requestId": "r%d" % index}
        return cluster.call_api(get_stream_path(index) + "/handoff", body)

    def check_retry(index):
        start_time = get_time()
        result = hand_off(index)
        latencies.append(get_time() - start_time)
        if result != originals[index] and not (index % 100 == 7 and result[0] == 410):
            violations.append(("retry", index, originals[index], result))

    def retry_handoffs():
        while not stop_event.is_set():
            check_retry(random.randrange(first_retained_index, HANDOFF_COUNT))

    def delete_streams(indexes):
        for index in indexes:
            result = cluster.call_api(get_stream_path(index), method="DELETE")
            if result[0] != 200 or hand_off(index)[0] != 410:
                violations.append(("delete", index, result))

    def run_action(action):
        if action in ("kill", "pause"):
            for index in range(NODE_COUNT):
                time.sleep(1)
                if action == "kill":
                    cluster.kill_node(index)
                    cluster.start_node(index)
                    wait_until(
                        lambda: send_request(cluster.ports[index], "/health/ready")[0] == 200, 90, "a ready node"
                    )
                    cluster.wait_until_healthy()
                else:
                    cluster.signal_node(index, signal.SIGSTOP)
                    time.sleep(3)
                    cluster.signal_node(index, signal.SIGCONT)
            return
        arguments = {
            "split": ["cluster", "split", 1],
            "backup": ["backup", "create", WORK_DIRECTORY + "/backup"],
            "purge": ["cluster", "purge"],
        }[action]
        exit_code, output = cluster.run_logged(*arguments)
        if exit_code != 0 and not ("kill" in ACTIONS and not stop_event.is_set() and "UNAVAILABLE" in output):
            violations.append((action, output))

    cluster.call_checked("/v1/streams/ledger/first/handoff", {"owner": "billing"})
    with ThreadPoolExecutor(48) as executor:
        originals = list(executor.map(hand_off, range(HANDOFF_COUNT)))
    assert all(status == 200 for status, _ in originals), "Expected status 200 for every handoff"
    first_retained_index = max(0, HANDOFF_COUNT - 65000)
    deleted_indexes = range(7, HANDOFF_COUNT, 100)
    for index in deleted_indexes:
        event = {"requestId": "a", "type": "Registered", "schemaVersion": 1, "data": {}}
        body = {"epoch": originals[index][1]["epoch"], "expectedPosition": 0, "records": [event]}
        cluster.call_checked(get_stream_path(index) + "/records", body)
    cursor = cluster.call_checked("/v1/changes")["cursor"]
    delete_streams(deleted_indexes[::2])
    log_message("Stored", HANDOFF_COUNT, "handoffs")
    if "backup" in ACTIONS:
        run_action("backup")
    cluster.stop_cluster()
    cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
    for index in range(NODE_COUNT):
        cluster.start_node(index)
    cluster.wait_until_healthy()
    with ThreadPoolExecutor(16) as executor:
        retries = [executor.submit(retry_handoffs) for _ in range(4)]
        try:
            log_message(cluster.run_checked("cluster", "finalize-upgrade"))
            deletion = executor.submit(delete_streams, deleted_indexes[1::2][::-1])
            list(executor.map(run_action, ACTIONS))
            deletion.result()
        finally:
            stop_event.set()
        for retry in retries:
            retry.result()
        list(executor.map(check_retry, range(first_retained_index, HANDOFF_COUNT, 3)))
    log_message("Retries: %d, slowest: %.1f s, violations: %d" % (len(latencies), max(latencies), len(violations)))

    cluster.stop_cluster()
    for index in range(NODE_COUNT):
        cluster.node_environments[index] = create_clock_environment("+8d")
        cluster.start_node(index)
    cluster.wait_until_healthy()
    wait_until(
        lambda: "missed deletions" in cluster.call_api("/v1/changes?cursor=" + cursor)[1].get("message", ""),
        90,
        "the removal of the DELETED records",
    )
    time.sleep(5)
    run_action("purge")
    violations += [("deleted ID", path) for path in cluster.list_files_containing(DELETED_MARKER)]
    if "backup" in ACTIONS:
        cluster.stop_cluster()
        restored = Cluster(name="restored", port_offset=5).start_cluster(2)
        log_message(restored.run_checked("backup", "restore", WORK_DIRECTORY + "/backup"))
        violations += [
            ("restored", index) for index in deleted_indexes[::2] if restored.call_api(get_stream_path(index))[0] != 410
        ]
    return not violations, "no violation", violations[:5]


run_reproduction(check_conversion)
