#!/usr/bin/env python3
"""A passed ramp loses its upcaster to older code, because a rollback between its two ramps counts as a hotfix.

CONTROL=1 omits the first ramp.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from chains import *


def build_marked_release(name, logic_version):
    return build_release(name, logic_version, 2, format_upcaster(1, 2, '"%s"' % name))


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", build_marked_release("oldest", 1))
    cluster.run_checked("deploy", build_marked_release("withdrawn", 2))
    fixed = build_marked_release("fixed", 3)
    if not IS_CONTROL:
        cluster.run_checked("deploy", fixed, "--ramp", 50)
    cluster.run_checked("rollback", "route", "--to", 1)
    cluster.run_checked("deploy", fixed, "--ramp", 50)
    log_message(cluster.run_checked("deploy", build_release("last", 4, 2, "")))
    scans = send_scan(cluster, "route/a", "")
    return scans == ["fixed"], ["fixed"], scans


run_reproduction(reproduce)
