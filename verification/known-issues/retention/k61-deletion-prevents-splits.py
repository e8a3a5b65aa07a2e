#!/usr/bin/env python3
"""One deleted workflow prevents its partition from ever splitting while a keyed projection reads its type.

CONTROL=1 deletes nothing. After the split, the total must still include the deleted workflow.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *


def reproduce():
    cluster = start_application(node_count=3, partition_count=1, CLASSES=TOTALS % 1)
    for index in range(10):
        close_new_wallet(cluster, "wallet/%d" % index)
    assert cluster.read_rows("totals")["all"]["cents"] == 1000, "Expected a total of 1000 before the split"
    if not IS_CONTROL:
        cluster.run_checked("workflow", "delete", "wallet/0", "--yes")
    exit_code, output = cluster.run_logged("cluster", "split", 1)
    total = cluster.read_rows("totals")["all"]["cents"]
    return (
        exit_code == 0 and total == 1000,
        "the split succeeds, and the total stays 1000",
        "exit code %s, total %d: %s" % (exit_code, total, output),
    )


run_reproduction(reproduce)
