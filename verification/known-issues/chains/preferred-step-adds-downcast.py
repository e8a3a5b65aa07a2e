#!/usr/bin/env python3
"""A chain leaves a lossless path for a preferred step whose result needs a lossy downcaster.

The first release has 1->2 and 2->3, and the second has no converter. The third has 2->4, 3->4 and the downcaster
4->3. A stream of the second release gets version 1. CONTROL=1 gives the third release 2->3 instead of 2->4.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from chains import *

DOWNCASTER = '@Downcaster static Scan3 downcast(Scan4 scan) { return new Scan3(scan.text().split(",")[0]); }'


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", build_release("first", 1, 3, format_upcaster(1, 2) + format_upcaster(2, 3)))
    cluster.run_checked("deploy", build_release("second", 2, 3, ""))
    send_scan(cluster, "route/a", "Oslo,Kiel")
    converters = format_upcaster(2, 3 if IS_CONTROL else 4) + format_upcaster(3, 4) + DOWNCASTER
    log_message(cluster.run_checked("deploy", build_release("third", 3, 4, converters)))
    scans = send_scan(cluster, "route/a", "Oslo,Kiel")
    return scans == ["Oslo,Kiel"] * 2, ["Oslo,Kiel"] * 2, scans


run_reproduction(reproduce)
