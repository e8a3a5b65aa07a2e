#!/usr/bin/env python3
"""A ramp at 0% keeps supplying its upcaster after a deploy passes it, if the last current release omits the upcaster.

CONTROL=1 omits the second release.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from chains import *


def build_marked_release(name, logic_version):
    return build_release(name, logic_version, 2, format_upcaster(1, 2, '"%s"' % name))


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", build_marked_release("correct", 1))
    if not IS_CONTROL:
        cluster.run_checked("deploy", build_release("second", 2, 2, ""))
    faulty = build_marked_release("faulty", 3)
    for percent in (50, 0):
        cluster.run_checked("deploy", faulty, "--ramp", percent)
    log_message(cluster.run_checked("deploy", build_release("last", 4, 2, "")))
    scans = send_scan(cluster, "route/a", "")
    return scans == ["correct"], ["correct"], scans


run_reproduction(reproduce)
