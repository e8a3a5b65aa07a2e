#!/usr/bin/env python3
"""A disk goes below its reserve and recovers, without a restart, while a projection's new version is pending.
Its total must be exact. Allocates a quarter of the free space."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../retention/lib"))
from wallets import *

SLOW_TOTALS = (TOTALS % 2).replace(
    "if (event", "long hash = 1; for (int i = 0; i < 10_000_000; i++) hash = hash * 31 + i; if (hash != 0 && event"
)


def reproduce():
    first, second = build_release("first", CLASSES=TOTALS % 1), build_release("second", CLASSES=SLOW_TOTALS)
    free_bytes = shutil.disk_usage(WORK_DIRECTORY).free
    # Refusals end at 1.25 times the reserve.
    reserve_bytes = int(free_bytes * 0.775)
    cluster = Cluster(java_options="-Xmx384m -Dpinlog.disk.reserveBytes=%d" % reserve_bytes).start_cluster(1)
    cluster.run_checked("deploy", first)
    for index in range(100):
        close_new_wallet(cluster, "wallet/%d" % index)
    cluster.send_signal("wallet/open", "Open", owner="owner")
    cluster.start_command("deploy", second)
    path, filler_path = "/v1/projections/totals/rows", WORK_DIRECTORY + "/filler"
    wait_until(lambda: cluster.call_checked(path)["partitions"][0]["rebuilding"], 120, "a pending version")
    for _ in range(3):
        cluster.send_signal("wallet/open", "Credit", cents=1)
        with open(filler_path, "wb") as file:
            os.posix_fallocate(file.fileno(), 0, free_bytes // 4)
        for _ in range(3):
            time.sleep(5)
            log_message(cluster.call_checked(path))
        os.remove(filler_path)
        time.sleep(1)
    rows = cluster.read_rows("totals")
    log_message(cluster.call_checked(path))
    found = (rows, cluster.delete_workflow("wallet/99")[0], cluster.run_logged("cluster", "purge")[0])
    expected = ({"all": {"cents": 10003}}, 200, 0)
    return found == expected, expected, found


run_reproduction(reproduce)
