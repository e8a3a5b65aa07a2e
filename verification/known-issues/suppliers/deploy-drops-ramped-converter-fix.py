#!/usr/bin/env python3
"""A faulty upcaster runs again when a deploy passes the ramping version that fixed it.

Version 1 has the fault, version 2 ramps the fix, and version 3 has no upcaster. CONTROL=1 completes the ramp first.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from accounts import *


def reproduce():
    fixed_jar = build_upcasting_release("fixed", 2, UPCASTER % 100)
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", build_upcasting_release("faulty", 1, UPCASTER % 10))
    cluster.run_checked("deploy", fixed_jar, "--ramp", 90)
    if IS_CONTROL:
        cluster.run_checked("deploy", fixed_jar)
    log_message(cluster.run_checked("deploy", build_upcasting_release("next", 3)))
    cents = pay_five_dollars(cluster, "account/1")
    return cents == 500, "500 cents", cents


run_reproduction(reproduce)
