#!/usr/bin/env python3
"""Keyed rows that release 0.3.0 computed cannot be divided, so a workflow that was deleted without an archive prevents
its partition from splitting, also after the upgrade.

CONTROL=1 deletes nothing. After the split, the total must still include the deleted workflow.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *


def reproduce():
    previous_directory = os.environ["THIRD_LEVEL_INSTALLATION"]
    cluster = Cluster(3, product_directory=previous_directory).start_cluster(1)
    cluster.run_checked("deploy", build_release("first", previous_directory, CLASSES=TOTALS % 1))
    for index in range(10):
        close_new_wallet(cluster, "wallet/%d" % index)
    assert cluster.read_rows("totals")["all"]["cents"] == 1000, "Expected a total of 1000 before the split"
    if not IS_CONTROL:
        cluster.run_checked("workflow", "delete", "wallet/0", "--yes")
    for index in range(3):
        cluster.replace_build(index, PRODUCT_DIRECTORY)
    cluster.run_checked("cluster", "finalize-upgrade")
    exit_code, output = cluster.run_logged("cluster", "split", 1)
    total = cluster.read_rows("totals")["all"]["cents"]
    return (
        exit_code == 0 and total == 1000,
        "the split succeeds, and the total stays 1000",
        "exit code %s, total %d: %s" % (exit_code, total, output),
    )


run_reproduction(reproduce)
