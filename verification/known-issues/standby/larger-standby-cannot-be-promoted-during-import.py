#!/usr/bin/env python3
"""A standby with more partitions than an unfinished import has buckets follows without a warning, and then refuses its promotion.

The import has 256 buckets, and the standby 512 partitions. CONTROL=1 starts no import. A standby that `cluster init` refuses is correct too.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from legacy import *

NODE_COUNT = 8  # The fewest that may have 512 partitions.


def run_test(installation, directory):
    location = directory + "/location"
    postgres = create_source(directory, BASE_PORT + 15, 20)
    primary = Cluster(installation, directory + "/primary", BASE_PORT, 1).create_cluster(2)
    primary.run_checked("deploy", build_entity_jar(installation, directory), output_limit=40)
    send_event(primary, "entity/native", "Touch", close=False)
    if not IS_CONTROL:
        collect_lines(primary.start_command("import", "start", write_configuration(directory, postgres.source)))
        wait_until(lambda: len(primary.list_heads()) == 21, 60, "20 imported streams")
    shipper = start_shipper(primary, location)
    standby = Cluster(installation, directory + "/standby", BASE_PORT + 1, NODE_COUNT)
    standby.start_nodes()
    exit_status, output = standby.run_command(
        "cluster", "init", "--nodes", NODE_COUNT, "--partitions", 512, "--standby-of", location
    )
    if exit_status != 0:
        if "bucket" in output:
            return True, "a refusal of the standby, or a promotion", output
        raise RuntimeError(output)
    wait_until(
        lambda: "with a lag of" in standby.run_command("cluster", "status", output_limit=1)[1],
        120,
        "a standby that has loaded a cut",
    )
    log_message(
        [
            line
            for line in standby.run_checked("cluster", "status", output_limit=1).split("\n")
            if "standby" in line or "healthy." in line
        ]
    )
    shipper.kill()
    primary.kill_nodes()
    standby.run_command("cluster", "promote", "--dry-run")
    exit_status, output = standby.run_command("cluster", "promote", "--wait", 1, timeout_seconds=300, output_limit=200)
    return exit_status == 0, "a promotion", output[-250:]


run_case(run_test)
