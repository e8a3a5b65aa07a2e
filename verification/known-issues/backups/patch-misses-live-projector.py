#!/usr/bin/env python3
"""`release patch` does not reach the projector of the live rows while another version of the projection waits.

Version 2 waits for as long as it lacks forgetsDeletedStreams, because a workflow was deleted. The live rows then keep
using the faulty library. CONTROL=1 does not deploy version 2.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from patching import *

FAULTY_LIBRARY = "static long convertCents(long cents) { return (short) cents; }"
FIXED_LIBRARY = "static long convertCents(long cents) { return cents; }"
PROJECTION = TOTALS.replace("credit.cents()", "Rates.convertCents(credit.cents())")


def reproduce():
    jars = [
        build_nested_release("wallet%d" % version, create_source(CLASSES=PROJECTION % version), FAULTY_LIBRARY)
        for version in (1, 2)
    ]
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", jars[0])
    close_new_wallet(cluster, "wallet/deleted")
    cluster.call_checked("/v1/workflows/wallet/deleted", method="DELETE")
    if not IS_CONTROL:
        cluster.run_checked("deploy", jars[1])
    log_message(cluster.run_checked(*list_patch_arguments("wallet", build_library("fixed", FIXED_LIBRARY))))
    cluster.run_checked("finalize", "wallet")
    close_new_wallet(cluster, "wallet/large", 70000)
    cluster.call_checked("/v1/projections/totals/applied/wallet/large")
    total = cluster.call_checked("/v1/projections/totals/rows")["rows"][0]["value"]["cents"]
    return total == 70100, "the total 70100", total


run_reproduction(reproduce)
