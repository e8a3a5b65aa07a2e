#!/usr/bin/env python3
"""REP5: `cluster scrub` must exit with 0 only if everything is intact or repaired.

One replica has a corrupt block in the upper half of a partition's slots before the scrub starts. The partition splits while the
scrub runs. CONTROL=1 omits the split. The sizes are scaled down with documented settings.
"""

# Intermittent: it is a race.
import glob
import os
import sys
import time

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from cluster import *

MERGED_RUN_BYTES = 7 << 20
OPTIONS = "-Dpinlog.wal.retentionBytes=1000000 -Dpinlog.scrub.partBytes=8000000 -Dpinlog.scrub.bytesPerSecond=12000000"


def list_merged_runs(cluster, group_id):
    """Returns node 1's runs of records that a merge has divided by slot, in slot order."""
    paths = []
    for path in glob.glob("%s/groups/%d/*.records.run" % (cluster.get_data_directory(1), group_id)):
        try:
            paths += [path] if os.path.getsize(path) > MERGED_RUN_BYTES else []
        except OSError:
            pass
    return sorted(paths, key=lambda path: int(os.path.basename(path).split(".")[0]))


def count_repairs(cluster):
    """The command's output can omit a repair, so this reads the nodes' counters."""
    return sum(node["scrub"]["corruptionCount"] for node in cluster.get_status()["nodes"])


def check_scrub(cluster, group_id):
    """Returns False if a scrub during a split of group_id exits with 0, and the next one finds corruption."""
    runs = list_merged_runs(cluster, group_id)
    with open(runs[-1], "r+b") as file:
        file.seek(os.path.getsize(runs[-1]) // 2)
        file.write(b"corrupt block")
        os.fsync(file.fileno())
    log_message("Corrupted the last of %d merged runs of group %d on node 1" % (len(runs), group_id))
    scrub = cluster.start_command("cluster", "scrub")
    while "groups" not in scrub.stdout.readline() and scrub.poll() is None:
        pass
    if not is_control_run():
        log_message(cluster.run_checked("cluster", "split", group_id).splitlines()[-1])
        if scrub.poll() is not None:
            raise RuntimeError("Expected the split to end before the scrub")
    exit_code, output = cluster.await_command(scrub, 200)
    log_message("First scrub: exit code", exit_code, output)
    repair_count = count_repairs(cluster)
    second_exit_code, second_output = cluster.run_command("cluster", "scrub", timeout_seconds=200)
    log_message("Second scrub: exit code", second_exit_code, second_output)
    log_message("Repairs of the second scrub:", count_repairs(cluster) - repair_count)
    return exit_code != 0 or count_repairs(cluster) == repair_count


def main():
    cluster = create_cluster("scrub", java_options=OPTIONS, heap="128m").start_cluster("--partitions", 1)
    writers = [StreamWriter(cluster, "ledger/%d" % index) for index in range(200)]
    append_count = 0
    while len(list_merged_runs(cluster, 1)) < 4:
        writers[append_count % len(writers)].append_checked(*[os.urandom(1000).hex() for _ in range(20)])
        append_count += 1
        time.sleep(0.012)
        if append_count > 8000:
            raise RuntimeError("Expected a merge of records after %d appends" % append_count)
    time.sleep(4)
    if not check_scrub(cluster, 1):
        print("BUG: the first scrub exited with 0, and left a block that was corrupt before it started")
        return 1
    print("OK: no scrub that exited with 0 left a corrupt block")
    return 0


run_main(main)
