#!/usr/bin/env python3
"""Upgrades five secured nodes from PREVIOUS_INSTALLATION under checked appends, with two nodes that hold no replica.

Declares a node lost and drains another in the mixed cluster, finalizes, scrubs, and restores each backup.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../stress/lib"))
from cluster import *


def reproduce(product_directory, directory, base_port, _):
    options = dict(is_secured=True, store_heap="384m", worker_heap="256m")
    cluster = Cluster(os.environ["PREVIOUS_INSTALLATION"], directory + "/original", base_port, 5, **options)
    cluster.start_cluster(2)
    cluster.launcher = product_directory + "/bin/pinlog"
    addresses, violations, stop_event = cluster.addresses.split(","), [], threading.Event()
    writer_token, revoked_token = cluster.create_token("writer", "write"), cluster.create_token("former", "read")
    cluster.run_checked("token", "revoke", "former")
    record_counts, backup_counts = {"ledger/%d" % index: 0 for index in range(4)}, []

    def append_records(stream_id):
        epoch = cluster.call_checked("/v1/streams/%s/handoff" % stream_id, {"owner": "billing"})["epoch"]
        while not stop_event.wait(0.1):
            position = record_counts[stream_id]
            body = {"epoch": epoch, "expectedPosition": position}
            body["records"] = [create_signal("r%d" % position, "Entry", {"position": position})]
            status, response = cluster.call_api("/v1/streams/%s/records" % stream_id, body, token=writer_token)
            if status != 200:
                return violations.append((stream_id, status, response))
            record_counts[stream_id] += 1

    def run_step(target, *arguments):
        exit_code, output = target.run_command(*arguments)
        log_message(*arguments, "exit code %d:" % exit_code, output.splitlines()[-1:])
        if exit_code != 0:
            violations.append(arguments)

    def create_backup():
        backup_counts.append(dict(record_counts))
        run_step(cluster, "backup", "create", directory + "/backup")

    def upgrade_node(index):
        cluster.processes[index].terminate()
        cluster.processes[index].wait(60)
        cluster.start_node(index)
        wait_until(lambda: cluster.send_request("/health/ready", index=index)[0] == 200, 150, "a ready node")

    def check_cluster(target, counts):
        for stream_id, count in counts.items():
            positions, next_position = [], 0
            while next_position is not None:
                page = target.call_checked("/v1/streams/%s?from=%d" % (stream_id, next_position))
                positions += [record["data"]["position"] for record in page["records"] if record["type"] == "Entry"]
                next_position = page["next"]
            if positions[:count] != list(range(count)):
                violations.append((stream_id, count, len(positions)))
        statuses = [target.call_api("/v1/streams/ledger/0", token=token)[0] for token in (writer_token, revoked_token)]
        log_message(counts, statuses)
        if statuses != [200, 401]:
            violations.append(statuses)

    threads = [threading.Thread(target=append_records, args=[key], daemon=True) for key in record_counts]
    for thread in threads:
        thread.start()
    create_backup()
    upgrade_node(0)
    upgrade_node(3)
    run_step(cluster, "cluster", "drain", addresses[3], addresses[2])
    create_backup()
    cluster.kill_node(4)
    run_step(cluster, "cluster", "drain", addresses[3], "--cancel")
    run_step(cluster, "cluster", "remove", addresses[4], "--lost", "--yes")
    cluster.wait_until_healthy()
    run_step(cluster, "cluster", "scrub")
    upgrade_node(1)
    upgrade_node(2)
    create_backup()
    run_step(cluster, "cluster", "finalize-upgrade")
    run_step(cluster, "cluster", "remove", addresses[2], "--yes")
    cluster.kill_node(2)
    create_backup()
    run_step(cluster, "cluster", "scrub")
    stop_event.set()
    for thread in threads:
        thread.join()
    check_cluster(cluster, record_counts)
    cluster.stop_cluster()
    for number, counts in enumerate(backup_counts, 1):
        restored_directory = "%s/restored%d" % (directory, number)
        shutil.copytree(directory + "/original/security", restored_directory + "/security")
        restored = Cluster(product_directory, restored_directory, base_port + 10, 1, **options).start_cluster(2)
        run_step(restored, "backup", "restore", directory + "/backup", "--number", number)
        time.sleep(2)
        check_cluster(restored, counts)
        restored.stop_cluster()
    return "no violation", violations[:10], not violations


run_reproduction(reproduce)
