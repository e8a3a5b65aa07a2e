#!/usr/bin/env python3
"""A projection's new version is pending when the disk fills, and blocks a deletion that would free space.
The reserve is set above the free space. The version's projector is slow, so that it stays pending.

CONTROL=1 keeps the reserve.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *

SLOW_TOTALS = (TOTALS % 2).replace(
    "if (event", "long hash = 1; for (int i = 0; i < 30_000_000; i++) hash = hash * 31 + i; if (hash != 0 && event"
)


def reproduce():
    cluster = start_application(partition_count=1, CLASSES=TOTALS % 1)
    for index in range(100):
        close_new_wallet(cluster, "wallet/%d" % index)
    cluster.read_rows("totals")
    cluster.start_command("deploy", build_release("second", CLASSES=SLOW_TOTALS))
    path = "/v1/projections/totals/rows"
    wait_until(lambda: cluster.call_checked(path)["partitions"][0]["rebuilding"], 120, "a pending version")
    cluster.kill_node(0)
    if not IS_CONTROL:
        reserve_bytes = 2 * shutil.disk_usage(WORK_DIRECTORY).total
        cluster.environment["PINLOG_JAVA_OPTIONS"] += " -Dpinlog.disk.reserveBytes=%d" % reserve_bytes
    cluster.start_node(0)
    wait_until(lambda: cluster.call_api("/v1/workflows/wallet/99")[0] == 200, 120, "a serving node")
    status, response = cluster.call_api("/v1/workflows/wallet/99", method="DELETE", timeout_seconds=120)
    return status == 200, "a deletion with status 200", (status, response)


run_reproduction(reproduce)
