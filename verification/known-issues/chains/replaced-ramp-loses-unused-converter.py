#!/usr/bin/env python3
"""A ramp fixes the current release's upcaster, and a ramp without the upcaster replaces it. After the full deploy of
that one, the faulty release supplies the upcaster.

CONTROL=1 omits the second ramp.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from chains import *


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", build_release("faulty", 1, 2, format_upcaster(1, 2, '"faulty"')))
    cluster.run_checked("deploy", build_release("fixed", 2, 2, format_upcaster(1, 2, '"fixed"')), "--ramp", 50)
    last_jar = build_release("last", 3, 2, "")
    if not IS_CONTROL:
        cluster.run_checked("deploy", last_jar, "--ramp", 50)
    log_message(cluster.run_checked("deploy", last_jar))
    scans = send_scan(cluster, "route/a", "")
    return scans == ["fixed"], ["fixed"], scans


run_reproduction(reproduce)
