#!/usr/bin/env python3
"""Checks acknowledged appends and deletions while the log relocates the entries of groups without a quorum.

Usage: stalled_groups.py INSTALLATION_DIRECTORY. Settings: SEED, ROUND_COUNT, and PREVIOUS_INSTALLATION, on which the cluster
starts and to which nodes return at random. Each round kills two of five nodes under load, and later the other nodes.
"""
import base64, hashlib, os, random, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../records/lib"))
from cluster import *

STREAM_COUNT = 16
PREVIOUS_INSTALLATION = os.environ.get("PREVIOUS_INSTALLATION")


def reproduce(product_directory, directory, base_port, is_control):
    fault_random, problems = random.Random(int(os.environ.get("SEED", 1))), []
    cluster = Cluster(
        PREVIOUS_INSTALLATION or product_directory,
        directory,
        base_port,
        5,
        java_options="-Dpinlog.wal.retentionBytes=%d" % (2 << 20),
    ).start_cluster(8)
    hand_off = lambda key: cluster.call_api("/v1/streams/ledger/%s/handoff" % key, {"owner": "billing"})[1]["epoch"]
    epochs, hashes = [hand_off(index) for index in range(STREAM_COUNT)], [[] for _ in range(STREAM_COUNT)]
    compute_hash = lambda text: hashlib.sha256(text.encode()).digest()

    def append_record(key, epoch, position, data):
        record = {"requestId": "r%d" % position, "type": "Scanned", "schemaVersion": 1, "dataBase64": data}
        body = {"epoch": epoch, "expectedPosition": position, "records": [record]}
        return send_request(random.choice(cluster.ports), "/v1/streams/ledger/%s/records" % key, body)

    def append_records(index):
        while not stopped.wait(0.05):
            position = len(hashes[index])
            data_random = random.Random(index << 32 | position)
            data = base64.b64encode(data_random.randbytes(data_random.choice([100, 5000, 600000]))).decode()
            status, response = append_record(index, epochs[index], position, data)
            if status == 200:
                hashes[index].append(compute_hash(data))
            elif not response.get("retryable"):
                return problems.append((index, position, response))

    def start_node(index):
        is_previous = PREVIOUS_INSTALLATION and round_index % 2
        cluster.launcher = (PREVIOUS_INSTALLATION if is_previous else product_directory) + "/bin/pinlog"
        cluster.start_node(index)

    for round_index in range(int(os.environ.get("ROUND_COUNT", 4))):
        # The connections to restarted nodes are closed.
        THREAD_STATE.connections = {}
        secret, key = os.urandom(64), "secret%d" % round_index
        assert append_record(key, hand_off(key), 0, base64.b64encode(secret).decode())[0] == 200
        assert send_request(base_port, "/v1/streams/ledger/" + key, method="DELETE")[0] == 200
        stopped = threading.Event()
        writers = [threading.Thread(target=append_records, args=(index,), daemon=True) for index in range(STREAM_COUNT)]
        [writer.start() for writer in writers]
        split = cluster.start_command("cluster", "split", round_index + 1)
        time.sleep(fault_random.uniform(1, 3))
        indexes = fault_random.sample(range(5), 5)
        [cluster.kill_node(index) for index in indexes[:2]]
        time.sleep(25)
        restarted_indexes = indexes[: fault_random.choice([2, 3, 5, 5]) if not PREVIOUS_INSTALLATION else 5]
        [cluster.kill_node(index) for index in restarted_indexes]
        [start_node(index) for index in restarted_indexes]
        stopped.set()
        [writer.join() for writer in writers]
        cluster.wait_until_healthy()
        split.kill()
        # A scrub is throttled, so it would take minutes in later rounds.
        for command in ["purge"] + ["scrub"] * (round_index == 0):
            exit_code, output = cluster.run_command("cluster", command)
            problems += [(command, output)] * (exit_code != 0)
        for path in glob.glob(directory + "/node?/**", recursive=True):
            try:
                with open(path, "rb") as file:
                    problems += [("not purged", path)] * (secret in file.read())
            except OSError:
                pass
        log_message("round", round_index, "nodes", restarted_indexes, "appends", sum(map(len, hashes)), problems)
    for index, expected in enumerate(hashes):
        found = [compute_hash(record["dataBase64"]) for record in cluster.read_records("ledger/%d" % index)]
        problems += [("lost records", index)] * (found[: len(expected)] != expected)
    return "no problems", problems, not problems


run_reproduction(reproduce)
