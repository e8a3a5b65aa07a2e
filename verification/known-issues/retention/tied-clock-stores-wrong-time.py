#!/usr/bin/env python3
"""Below feature level 3, both nodes of a cluster restart, one of them 91 days behind, so neither has seen a majority.
Its timers of 30 days fire as soon as its clock is corrected. Needs faketime.

CONTROL=1 uses three nodes.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *

STREAM_IDS = ["wallet/%d" % index for index in range(16)]


def reproduce():
    cluster = start_upgraded_cluster(3 if IS_CONTROL else 2, 4, os.environ["PREVIOUS_INSTALLATION"])
    cluster.stop_cluster()
    cluster.node_environments[1] = create_clock_environment("-91d")
    for index in range(len(cluster.ports)):
        cluster.start_node(index)
    cluster.wait_until_healthy()
    cluster.run_checked("deploy", build_release("first"))
    wait_until(lambda: cluster.call_checked("/v1/cluster")["balanced"], 120, "a balanced cluster")
    for stream_id in STREAM_IDS:
        cluster.send_signal(stream_id, "Open", owner="owner")
        cluster.send_signal(stream_id, "Remind", seconds=30 * 86400)
    cluster.stop_node(1)
    cluster.node_environments.clear()
    cluster.start_node(1)
    cluster.wait_until_healthy()
    fired_count = poll_until(lambda: sum("Noted" in cluster.list_types(key) for key in STREAM_IDS), 30, 1) or 0
    return fired_count == 0, "no fired timer", "%d of %d timers fired" % (fired_count, len(STREAM_IDS))


run_reproduction(reproduce)
