#!/usr/bin/env python3
"""One machine of three has a clock 91 days ahead, and returns twice with an empty disk. Its three node IDs outvote both correct clocks.

A 90-day policy then deletes workflows that closed minutes ago, and timers of 30 days fire. CONTROL=1 keeps the disk. Needs faketime.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from wallets import *


def reproduce():
    cluster = start_application(node_count=3, partition_count=4)
    cluster.run_checked("retention", "set", "wallet", "--closed-after", "90d")
    closed_ids, open_ids = [["wallet/%s-%d" % (name, index) for index in range(12)] for name in ("closed", "open")]
    for closed_id, open_id in zip(closed_ids, open_ids):
        close_new_wallet(cluster, closed_id)
        cluster.send_signal(open_id, "Open", owner="owner")
        cluster.send_signal(open_id, "Remind", seconds=30 * 86400)

    def count_results():
        return (
            sum(map(cluster.is_deleted, closed_ids)),
            sum("Noted" in cluster.list_types(stream_id) for stream_id in open_ids),
        )

    cluster.node_environments[2] = create_clock_environment("+91d")
    for has_empty_disk in (False, True, True):
        cluster.stop_node(2)
        if has_empty_disk and not IS_CONTROL:
            shutil.rmtree(cluster.get_data_directory(2))
        cluster.start_node(2)
        wait_until(lambda: send_request(cluster.ports[2], "/health/ready")[0] == 200, 180, "a ready node")
        cluster.wait_until_healthy()
        log_message("Deleted workflows and fired timers after the restart:", count_results())
    poll_until(lambda: count_results() == (12, 12), 70, 1)
    counts = count_results()
    return counts == (0, 0), "no deletion and no fired timer", "%d of 12 deleted, %d of 12 fired" % counts


run_reproduction(reproduce)
