#!/usr/bin/env python3
"""A replaced ramp supplies the fix of an upcaster. Its successor, which has no upcaster, is paused and resumed.
The oldest release's faulty upcaster runs again, for every logic version.

MODE=retire retires an unrelated release during the pause.
CONTROL=1 lowers the percentage to 1 instead of 0.
"""
import hashlib, os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../chains/lib"))
from chains import *

MODE = os.environ.get("MODE", "")


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", build_release("faulty", 1, 2, format_upcaster(1, 2, '"faulty"')))
    if MODE == "retire":
        unused_jar = build_release("unused", 2, 2, "")
        cluster.run_checked("deploy", unused_jar)
    cluster.run_checked("deploy", build_release("current", 3, 2, ""))
    send_scan(cluster, "route/a", "")
    cluster.run_checked("deploy", build_release("fixed", 4, 2, format_upcaster(1, 2, '"fixed"')), "--ramp", 50)
    successor_jar = build_release("successor", 5, 2, "")
    cluster.run_checked("deploy", successor_jar, "--ramp", 50)
    cluster.run_checked("deploy", successor_jar, "--ramp", 1 if IS_CONTROL else 0)
    scans = send_scan(cluster, "route/a", "")
    assert scans == ["faulty", "fixed"], "Expected the fixed upcaster during the pause, found %s" % scans
    if MODE == "retire":
        with open(unused_jar, "rb") as jar:
            command = ["release", "retire", hashlib.sha256(jar.read()).hexdigest()]
    else:
        command = ["deploy", successor_jar, "--ramp", 50]
    log_message(cluster.run_checked(*command))
    scans = send_scan(cluster, "route/a", "")
    expected = ["faulty", "fixed", "fixed"]
    return scans == expected, expected, scans


run_reproduction(reproduce)
