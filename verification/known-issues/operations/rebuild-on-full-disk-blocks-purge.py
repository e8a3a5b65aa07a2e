#!/usr/bin/env python3
"""On a disk below its reserve, `projection rebuild` is stored instead of refused. It never ends, and every purge fails.

The reserve is set above the free space. CONTROL=1 omits the rebuild.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "retention", "lib"))
from wallets import *


def reproduce():
    cluster = start_application(CLASSES=TOTALS % 1)
    for index in range(10):
        close_new_wallet(cluster, "wallet/%d" % index)
    cluster.read_rows("totals")
    cluster.stop_node(0)
    reserve_bytes = 2 * shutil.disk_usage(WORK_DIRECTORY).total
    cluster.environment["PINLOG_JAVA_OPTIONS"] += " -Dpinlog.disk.reserveBytes=%d" % reserve_bytes
    cluster.start_node(0)
    wait_until(lambda: cluster.call_api("/v1/workflows/wallet/0")[0] == 200, 90, "a serving node")
    rebuild_exit_code = (
        1 if IS_CONTROL else cluster.run_logged("projection", "rebuild", "totals", timeout_seconds=30)[0]
    )
    status, response = cluster.call_api("/v1/workflows/wallet/0", method="DELETE", timeout_seconds=10)
    log_message("Deletion:", status, response)
    purge_exit_code, _ = cluster.run_logged("cluster", "purge", timeout_seconds=60)
    return (
        (rebuild_exit_code, status, purge_exit_code) == (1, 200, 0),
        "no stored rebuild, a deletion with status 200, and a purge with exit code 0",
        "rebuild: exit code %s; deletion: status %d; purge: exit code %s"
        % (rebuild_exit_code, status, purge_exit_code),
    )


run_reproduction(reproduce)
