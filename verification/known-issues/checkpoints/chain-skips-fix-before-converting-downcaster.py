#!/usr/bin/env python3
"""The current release fixes the upcaster from schema version 2, now to version 4, and its downcaster to 3 converts a value.
A stream that reads version 3 gets the fix for a signal of version 2, but the faulty step for one of version 1.

CONTROL=1 sends version 2.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../chains/lib"))
from chains import *

DOWNCASTER = "@Downcaster static Scan3 downcast(Scan4 scan) { return new Scan3(scan.text().substring(1)); }"


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked(
        "deploy", build_release("first", 1, 3, format_upcaster(1, 2) + format_upcaster(2, 3, '"faulty"'))
    )
    cluster.run_checked("deploy", build_release("second", 2, 3, ""))
    send_scan(cluster, "route/a", "")
    converters = format_upcaster(2, 4, '"#fixed"') + format_upcaster(3, 4, '"#" + scan.text()') + DOWNCASTER
    cluster.run_checked("deploy", build_release("fixed", 3, 4, converters))
    body = {"requestId": "last", "type": "Scan", "schemaVersion": 2 if IS_CONTROL else 1, "data": {"text": ""}}
    cluster.call_checked("/v1/workflows/route/a/signals", body)
    text = cluster.query_workflow("route/a")["state"]["scans"][-1]
    return text == "fixed", "fixed", text


run_reproduction(reproduce)
