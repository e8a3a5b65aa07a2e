#!/usr/bin/env python3
"""A release with a faulty upcaster is rolled back, and remains the only supplier of another converter. A ramp fixes the
upcaster, is paused, and is replaced by a ramp without it. The withdrawn release's upcaster runs again.

CONTROL=1 omits the pause.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../chains/lib"))
from chains import *


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", build_release("current", 1, 3, ""))
    converters = format_upcaster(1, 3, '"faulty"') + format_upcaster(2, 3)
    cluster.run_checked("deploy", build_release("faulty", 2, 3, converters))
    cluster.run_checked("rollback", "route")
    fixed_jar = build_release("fixed", 3, 3, format_upcaster(1, 3, '"fixed"'))
    cluster.run_checked("deploy", fixed_jar, "--ramp", 50)
    if not IS_CONTROL:
        cluster.run_checked("deploy", fixed_jar, "--ramp", 0)
    scans = send_scan(cluster, "route/a", "")
    assert scans == ["fixed"], "Expected the fixed upcaster before the second ramp, found %s" % scans
    log_message(cluster.run_checked("deploy", build_release("successor", 4, 3, ""), "--ramp", 50))
    scans = send_scan(cluster, "route/b", "")
    return scans == ["fixed"], ["fixed"], scans


run_reproduction(reproduce)
