#!/usr/bin/env python3
"""The automatic reversal of a takeover of version 2 starts every new stream on version 3, which the operator rolled back.

Version 2 is rolled back and fixed by a takeover. Version 3 is deployed and rolled back. Then the fix disagrees with its shadow.
CONTROL=1 omits version 3.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from claims import *


def reproduce(product_directory, directory, base_port, is_control):
    first, second, fix, third = [
        build_claim_jar(product_directory, directory, *key) for key in [(1, False), (2, True), (2, False), (3, True)]
    ]
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, first)
    deploy_checked(cluster, second)
    send_checked(cluster, "claim/old", "1", "Approve", cents=10)
    cluster.run_checked("rollback", "claim", "--park")
    deploy_checked(cluster, fix, "takeover")
    if not is_control:
        deploy_checked(cluster, third)
        cluster.run_checked("rollback", "claim")
    cause_reversal(cluster, "claim/old")
    version = send_checked(cluster, "claim/new", "1", "Approve", cents=5000)["logicVersion"]
    paid_cents = query_workflow(cluster, "claim/new")["state"]["paidCents"]
    return "a new claim on version 1, paid 5000", "version %d, paid %d" % (version, paid_cents), paid_cents == 5000


run_reproduction(reproduce)
