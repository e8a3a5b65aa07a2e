#!/usr/bin/env python3
"""A restore accepts a target that has a consumer group, and drops that group without a message.

CONTROL=1 creates the group after the restore.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from regions import *

GROUP_PATH = "/v1/consumer-groups/billing"


def run_test(installation, directory):
    primary = Cluster(installation, directory + "/primary", BASE_PORT, 1).create_cluster(2)
    primary.run_checked("deploy", build_bank_jar(installation, directory), output_limit=40)
    send_event(primary, "account/a", "Note", id="n", padding="")
    primary.run_checked("backup", "create", directory + "/location")
    primary.kill_nodes()
    target = Cluster(installation, directory + "/target", BASE_PORT + 1, 1).create_cluster(2)
    if not IS_CONTROL:
        target.call_checked(GROUP_PATH, {"types": ["account"]}, "PUT")
    exit_status = target.run_command("backup", "restore", directory + "/location")[0]
    if IS_CONTROL:
        target.call_checked(GROUP_PATH, {"types": ["account"]}, "PUT")
    group = target.call_api(GROUP_PATH)
    return "code" not in group, "the group exists, after a refused or a complete restore", (exit_status, group)


run_case(run_test)
