#!/usr/bin/env python3
"""Two nodes of three start with different wrong clocks, so no majority agrees on the time. Their timers of 30 days fire
as soon as one of the clocks is corrected. Needs faketime.

CONTROL=1 gives only one node a wrong clock.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *

STREAM_IDS = ["wallet/%d" % index for index in range(48)]


def reproduce():
    cluster = start_application(node_count=3, partition_count=8)

    def restart_node(index, clock_offset=None):
        cluster.stop_node(index)
        cluster.node_environments[index] = create_clock_environment(clock_offset) if clock_offset else {}
        cluster.start_node(index)
        wait_until(lambda: send_request(cluster.ports[index], "/health/ready")[0] == 200, 120, "a ready node")

    restart_node(1, None if IS_CONTROL else "-45d")
    restart_node(2, "-91d")
    # The columns of a partition's row are its group, slots and leader.
    leader_pattern = r"(?m)^\d+ +\d+-\d+ +127.0.0.1:%d " % cluster.ports[2]
    wait_until(
        lambda: re.search(leader_pattern, cluster.run_command("cluster", "status")[1]), 120, "node 2 as a leader"
    )
    for stream_id in STREAM_IDS:
        cluster.send_signal(stream_id, "Open", owner="owner")
        cluster.send_signal(stream_id, "Remind", seconds=30 * 86400)
    restart_node(1)

    def count_fired_timers():
        return sum("Noted" in cluster.list_types(stream_id) for stream_id in STREAM_IDS)

    poll_until(count_fired_timers, 30, 1)
    fired_count = count_fired_timers()
    return fired_count == 0, "no fired timer", "%d of %d timers fired" % (fired_count, len(STREAM_IDS))


run_reproduction(reproduce)
