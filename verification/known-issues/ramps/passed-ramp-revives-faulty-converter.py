#!/usr/bin/env python3
"""A deploy that passes a ramp replaces the correct upcaster in use with the ramping release's faulty one.

MODE=hotfix (default): versions 1 and 2 share the fault, and a hotfix of version 1 corrects it during the ramp.
MODE=paused: only version 2 has the fault, and its ramp is paused.
Version 3 has no upcaster. CONTROL=1 omits version 2.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../suppliers/lib"))
from accounts import *


def reproduce():
    is_paused = os.environ.get("MODE") == "paused"
    ramped_jar = build_upcasting_release("ramped", 2, UPCASTER % 10)
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", build_upcasting_release("first", 1, UPCASTER % (100 if is_paused else 10)))
    if not IS_CONTROL:
        for percent in (10, 0) if is_paused else (10,):
            cluster.run_checked("deploy", ramped_jar, "--ramp", percent)
    if not is_paused:
        cluster.run_checked("deploy", build_upcasting_release("hotfix", 1, UPCASTER % 100), "--takeover")
        cluster.run_checked("finalize", "account")
    assert pay_five_dollars(cluster, "account/1") == 500, "Expected 500 cents before version 3"
    log_message(cluster.run_checked("deploy", build_upcasting_release("next", 3)))
    cents = pay_five_dollars(cluster, "account/2")
    return cents == 500, "500 cents", cents


run_reproduction(reproduce)
