#!/usr/bin/env python3
"""With a directory as the location, `sudo pinlog cluster promote` creates a fence that only root can read.

The nodes and the shipper run as the user nobody, so this script needs root. CONTROL=1 promotes as nobody too.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SERVICE_USER = "nobody"


def run_test(installation, work_directory):
    if os.getuid() != 0:
        raise RuntimeError("Expected user ID 0, found %d" % os.getuid())
    shutil.chown(work_directory, SERVICE_USER)
    options = "-Xmx384m -XX:TieredStopAtLevel=1 -Djava.io.tmpdir=" + work_directory
    environment = {"HOME": work_directory, "TMPDIR": work_directory, "PINLOG_JAVA_OPTIONS": options}
    primary = Cluster(installation, work_directory + "/primary", BASE_PORT, environment=environment)
    standby = Cluster(installation, work_directory + "/standby", BASE_PORT + 5, environment=environment)
    for cluster in (primary, standby):
        cluster.user = SERVICE_USER
        shutil.chown(cluster.directory, SERVICE_USER)
    location = work_directory + "/location"
    primary.create_cluster().deploy_counter()
    primary.add_amount("counter/a", "before")
    _, log_path = primary.start_command("shipper", "backup", "create", location, "--continuous")
    wait_until(lambda: "Shipped cut" in read_text(log_path), 60, "the first cut")
    standby.create_cluster(init_options=("--standby-of", location))
    standby.user = SERVICE_USER if IS_CONTROL else None
    exit_statuses = [standby.run_command("cluster", "promote", timeout_seconds=100)[0]]
    if exit_statuses != [0]:
        standby.user = SERVICE_USER
        exit_statuses.append(standby.run_command("cluster", "promote", timeout_seconds=100)[0])
    log_message("Shipper: %.400s" % read_text(log_path))
    signal_body = {"requestId": "after", "type": "Add", "schemaVersion": 1, "data": {"amount": 1}}
    status = send_request(standby.ports[0], "/v1/workflows/counter/a/signals", signal_body)[0]
    return (
        exit_statuses[-1] == 0 and status == 200,
        "the promotion succeeds, or is refused so that the user %s can repeat it" % SERVICE_USER,
        "exit statuses %s; a signal gets HTTP %d from the standby" % (exit_statuses, status),
    )


run_case(run_test)
