#!/usr/bin/env python3
"""A signal is refused because the preferred later step of its chain returns several events.

The first release has 1->2 and 2->3. The second splits versions 2 and 3 into events of version 4, and omits 1->2,
which returns one event. CONTROL=1 keeps 1->2.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from chains import *

SPLIT = """@Upcaster static List<Scan4> splitBatch(Scan%d scan) {
  return Arrays.stream(scan.text().split(",")).map(Scan4::new).toList();
}"""


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", build_release("first", 1, 3, format_upcaster(1, 2) + format_upcaster(2, 3)))
    converters = SPLIT % 2 + SPLIT % 3 + (format_upcaster(1, 2) if IS_CONTROL else "")
    log_message(cluster.run_checked("deploy", build_release("second", 2, 4, converters)))
    scans = send_scan(cluster, "route/a", "Oslo,Kiel")
    return scans == ["Oslo", "Kiel"], ["Oslo", "Kiel"], scans


run_reproduction(reproduce)
