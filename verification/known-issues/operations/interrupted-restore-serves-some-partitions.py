#!/usr/bin/env python3
"""BAK7. A restore is interrupted while it activates partitions. Those that it has reached answer reads and fire timers,
although the others are not activated. The command's requests take 500 ms. CONTROL=1 interrupts it one step earlier.
"""

# Intermittent: it is a race.
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from regions import *
from latency_proxy import LatencyProxy


def run_test(installation, directory):
    primary = Cluster(installation, directory + "/primary", BASE_PORT, 1).create_cluster(2)
    primary.run_checked("deploy", build_bank_jar(installation, directory), output_limit=40)
    for index in range(30):
        send_event(primary, "account/a%d" % index, "StartTimer", id="t", delayMs=15000)
    primary.run_checked("backup", "create", directory + "/location")
    primary.kill_nodes()
    target = Cluster(installation, directory + "/target", BASE_PORT + 1, 1, advertise_offset=10)
    proxy = LatencyProxy(target.ports, 10)
    target.create_cluster(32)
    proxy.delay_functions_by_port = {target.ports[0]: lambda: 0.5}
    process = target.start_command("backup", "restore", directory + "/location")
    next(line for line in process.stdout if ("Restoring releases" if IS_CONTROL else "Activating partitions") in line)
    time.sleep(0.25)
    process.kill()
    time.sleep(8)
    pages = []
    threads = [
        start_thread(
            lambda index=index: pages.append(send_request(target.ports[0], "/v1/streams/account/a%d" % index)[1])
        )
        for index in range(30)
    ]
    [thread.join() for thread in threads]
    unavailable_count = sum(page.get("code") == "UNAVAILABLE" for page in pages)
    fired_count = sum(record["type"] == "Fired" for page in pages for record in page.get("records", []))
    return (
        unavailable_count in (0, 30),
        "all streams or none are UNAVAILABLE",
        "%d of 30 are UNAVAILABLE; %d others have fired their timers" % (unavailable_count, fired_count),
    )


run_case(run_test)
