#!/usr/bin/env python3
"""At level 4, the bulk reset of 0.3.0's CLI skips, with exit status 0, a workflow that had nothing to undo in an earlier run. THIRD_LEVEL_INSTALLATION names that release. CONTROL=1 omits that run."""
import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from payer import *


def test_reset(installation, directory):
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    cluster.run_checked("deploy", build_payer(installation, directory))
    command = ("workflow", "reset", "--type", "payer", "--undo-signal", "Close")
    first, second = Payer(cluster, "first"), Payer(cluster, "second")
    first.send_signal("Close")
    if not IS_CONTROL:
        cluster.run_checked(*command, installation=PREVIOUS_INSTALLATION)
    second.send_signal("Close")
    exit_status = cluster.run_command(*command, installation=PREVIOUS_INSTALLATION)[0]
    return True, exit_status != 0 or second.get_workflow()["status"] == "OPEN"


run_case(test_reset)
