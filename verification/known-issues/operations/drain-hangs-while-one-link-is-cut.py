#!/usr/bin/env python3
"""REP7. Four nodes; the link between two of them is cut, and every group has a quorum. The drain of a third node never ends,
because a leader cannot reach its new replica, and neither the leader nor the target changes. CONTROL=1 cuts no link.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from faults import *


def run_test(installation, directory):
    cluster = ProxiedCluster(installation, directory + "/cluster", BASE_PORT, 4).create_cluster(8)
    cluster.set_link(0, 1, not IS_CONTROL)
    time.sleep(3)
    exit_status, output = cluster.run_command(
        "cluster",
        "drain",
        cluster.get_address(3),
        "--timeout",
        75,
        "--address",
        cluster.get_address(2),
        timeout_seconds=200,
    )
    cluster.set_link(0, 1, False)
    cluster.run_checked("cluster", "drain", cluster.get_address(3), output_limit=80)
    return exit_status == 0, "a drained node", output.splitlines()[-1]


run_case(run_test)
