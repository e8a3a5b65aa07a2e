#!/usr/bin/env python3
"""On a disk below its reserve, a purge after the removal of a projection neither ends nor names a problem.

The reserve is set above the free space, and a rollback removes the projection. CONTROL=1 keeps the default reserve.
A purge that fails is accepted.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "retention", "lib"))
from wallets import *


def reproduce():
    cluster = start_application()
    cluster.run_checked("deploy", build_release("second", CLASSES=TOTALS % 1))
    for index in range(10):
        close_new_wallet(cluster, "wallet/%d" % index)
    cluster.read_rows("totals")
    cluster.stop_node(0)
    if not IS_CONTROL:
        reserve_bytes = 2 * shutil.disk_usage(WORK_DIRECTORY).total
        cluster.environment["PINLOG_JAVA_OPTIONS"] += " -Dpinlog.disk.reserveBytes=%d" % reserve_bytes
    cluster.start_node(0)
    wait_until(lambda: cluster.call_api("/v1/workflows/wallet/0")[0] == 200, 90, "a serving node")
    log_message(cluster.run_checked("rollback", "wallet"))
    log_message(cluster.run_checked("workflow", "delete", "wallet/0", "--yes"))
    exit_code, output = cluster.run_command("cluster", "purge", timeout_seconds=60)
    return (
        exit_code is not None,
        "a purge that succeeds, or fails after 10 s",
        "exit code %s: %s" % (exit_code, output.splitlines()[-1]),
    )


run_reproduction(reproduce)
