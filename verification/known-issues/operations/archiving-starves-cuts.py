#!/usr/bin/env python3
"""standby.md, "Shipping"; retention.md, "Backups". While a policy archives the workflows that keep closing, the pause of deletions
does not work: the shipper adds a cut about every 10 s instead of every second. BACKUP=1 also times an ordinary backup.

No fault is injected. Each request to the archive takes ARCHIVE_DELAY_MS, and each from the command to the node COMMAND_DELAY_MS.
CONTROL=1 sets the policy without an archive, so that as many workflows are deleted.
"""

# Intermittent: it depends on the speed of the machine.
import os
import random
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from faults import *
from latency_proxy import LatencyProxy

PARTITION_COUNT = int(os.environ.get("PARTITION_COUNT", 64))
ARCHIVE_DELAY_SECONDS = int(os.environ.get("ARCHIVE_DELAY_MS", 100)) / 1000
COMMAND_DELAY_SECONDS = int(os.environ.get("COMMAND_DELAY_MS", 60)) / 1000


def close_workflows(cluster):
    """Starts about 60 workflows a second, each of which completes at once."""
    while True:
        cluster.call_checked(
            "/v1/signals/task",
            {
                "signals": [
                    {
                        "key": "t%d" % next(REQUEST_NUMBERS),
                        "requestId": "begin",
                        "type": "Begin",
                        "schemaVersion": 1,
                        "data": {"id": "t", "delayMs": 0, "target": ""},
                    }
                    for _ in range(6)
                ]
            },
        )
        time.sleep(0.09)


def run_test(installation, directory):
    s3 = S3Service(directory, BASE_PORT + 20)
    s3.intercept = lambda method, path: time.sleep(ARCHIVE_DELAY_SECONDS * random.uniform(0.5, 1.5))
    cluster = Cluster(
        installation, directory + "/primary", BASE_PORT, -(-PARTITION_COUNT // 64), s3.environment, advertise_offset=10
    )
    proxy = LatencyProxy(cluster.ports, 10)
    cluster.create_cluster(PARTITION_COUNT)
    cluster.run_checked("deploy", build_bank_jar(installation, directory), output_limit=40)
    cluster.run_checked(
        "retention",
        "set",
        "task",
        "--closed-after",
        "1s",
        *([] if IS_CONTROL else ["--archive", "s3://backups/archive"]),
    )
    start_thread(close_workflows, cluster)
    time.sleep(15)
    # Only new connections get the delay.
    proxy.delay_functions_by_port = {port: lambda: COMMAND_DELAY_SECONDS for port in cluster.ports}
    if os.environ.get("BACKUP"):
        cluster.run_command("backup", "create", directory + "/backup", timeout_seconds=400)
    shipper = start_shipper(cluster, directory + "/location", False)
    time.sleep(60)
    cut_count = max(
        [int(os.path.basename(path).split(".")[0]) for path in glob.glob(directory + "/location/cuts/*.manifest")],
        default=0,
    )
    # The shipper prints an obstacle only after 5 s without a cut.
    warning_count = sum("a stream was deleted" in line for line in shipper.lines)
    cluster.run_command("retention", "get", "task")
    return (
        warning_count < 2,
        "deletions cost a cut one more attempt",
        "%d cuts in 60 s; %d periods of 5 s in which deletions prevented every cut" % (cut_count, warning_count),
    )


run_case(run_test)
