#!/usr/bin/env python3
"""Commands exit with 0 although they could not write their result to standard output.

The output goes to /dev/full, which fails every write as a full disk does. CONTROL=1 uses a regular file.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def run_test(installation, directory):
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(2)
    cluster.run_checked("deploy", build_jar(installation, directory, "entity", IMPORT_SOURCE))
    cluster.send_signal("entity/a", "r1", "Touch", {})
    exit_statuses = {}
    for command in (
        "stream export entity/a",
        "stream read entity/a --json",
        "workflow list",
        "workflow query entity/a --json",
    ):
        with open(directory + "/output" if IS_CONTROL else "/dev/full", "w") as output:
            exit_statuses[command] = cluster.start_command(
                *command.split(), stdout=output, stderr=subprocess.DEVNULL
            ).wait(60)
    return dict.fromkeys(exit_statuses, 0 if IS_CONTROL else 1), exit_statuses


run_case(run_test)
