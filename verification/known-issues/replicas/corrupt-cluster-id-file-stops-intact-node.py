#!/usr/bin/env python3
"""REP2, REP5: a node with one corrupt file must recover, and a scrub that exits with 0 must leave no corruption.

One byte of a node's cluster ID file is overwritten. A scrub follows, and then a restart of all nodes. CONTROL=1 omits the corruption.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from cluster import *


def main():
    cluster = create_cluster("cluster-id").start_cluster("--partitions", 2)
    writer = StreamWriter(cluster, "ledger/1")
    writer.append_checked()
    if not is_control_run():
        with open(cluster.get_cluster_id_path(2), "r+b") as file:
            file.write(b"\0")
    exit_code, output = cluster.run_command("cluster", "scrub")
    log_message("Scrub: exit code", exit_code, output.splitlines()[-1])
    if exit_code != 0:
        return 2 if is_control_run() else 0
    cluster.stop_cluster()
    for index in range(3):
        cluster.start_node(index)
    wait_until(
        lambda: cluster.list_exited_nodes() or cluster.get_status().get("available"),
        90,
        "an available cluster, or an exit",
    )
    if cluster.list_exited_nodes():
        log_message("Node 2:", cluster.read_log(2).splitlines()[-1])
        log_message("Append:", *writer.append_events(timeout_seconds=1))
        print("BUG: expected the node to start after a scrub that exited with 0")
        return 1
    print("OK: the cluster serves")
    return 0


run_main(main)
