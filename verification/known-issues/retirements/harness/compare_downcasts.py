#!/usr/bin/env python3
"""Prints what a supplied chain delivers beside a newer upcaster and downcaster, for a comparison of two builds.
Exits 0 whatever the results are.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../chains/lib"))
from chains import *

# The arguments of the converters from schema version 2 to 4, 3 to 4, and 4 to 3.
SCENARIOS = {
    "default": ('"new" + scan.text(), ""', 'scan.text(), ""', "scan.text()"),
    "derived": ('"new", scan.text()', 'scan.text(), ""', "scan.text()"),
    "null": ('"new", ""', "scan.text(), null", "scan.text()"),
    "upcaster-throws": ('"new", ""', "scan.text(), scan.text().substring(99)", "scan.text()"),
    "downcaster-throws": ('"new", ""', 'scan.text(), ""', "scan.text().substring(99)"),
    "downcaster-null": ('"new", ""', 'scan.text(), ""', "null"),
    "no-upcaster": ('"new", ""', None, "scan.text()"),
}


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    converters = format_upcaster(1, 2) + format_upcaster(2, 3, '"old" + scan.text()')
    cluster.run_checked("deploy", build_release("first", 1, 3, converters))
    cluster.run_checked("deploy", build_release("second", 2, 3, ""))
    send_scan(cluster, "route/a", "")
    for index, (name, (from_second, from_third, to_third)) in enumerate(SCENARIOS.items()):
        converters = format_upcaster(2, 4, from_second) + (format_upcaster(3, 4, from_third) if from_third else "")
        converters += "@Downcaster static Scan3 downcast(Scan4 scan) { return new Scan3(%s); }" % to_third
        cluster.run_checked("deploy", build_release(name, 3 + index, 4, converters, {4: "String text, String note"}))
        results = [send_scan(cluster, "route/a", text) for text in ("", "x")]
        log_message(name, [result[-1] if isinstance(result, list) else result for result in results])
        log_message("  upcast read:", read_upcast_texts(cluster, "route/a")[-2:])
    return True, "", ""


run_reproduction(reproduce)
