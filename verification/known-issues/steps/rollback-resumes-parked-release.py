#!/usr/bin/env python3
"""`rollback --to 1` hands running streams to a release that `rollback --park` withdrew, and that generation 1 never had.

The faulty version 2 is parked, and resumed by a finalized takeover of its fix. CONTROL=1 rolls back to generation 3, the parking.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from claims import *


def reproduce(product_directory, directory, base_port, is_control):
    first, faulty, fix = [
        build_claim_jar(product_directory, directory, *key) for key in [(1, False), (2, True), (2, False)]
    ]
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, first)
    deploy_checked(cluster, faulty)
    send_checked(cluster, "claim/old", "1", "Approve", cents=10)
    cluster.run_checked("rollback", "claim", "--park")
    deploy_checked(cluster, fix, "takeover")
    cluster.run_checked("finalize", "claim")
    log_message(cluster.run_checked("rollback", "claim", "--to", 3 if is_control else 1))
    log_message(cluster.send_signal("claim/old", "2", "Approve", {"cents": 5000}))
    count = sum(record["release"] == compute_release(faulty) for record in cluster.read_records("claim/old")[1:])
    found = "%d records, state %s" % (count, query_workflow(cluster, "claim/old")["state"])
    return "no record of the withdrawn release after `rollback --park`", found, count == 0


run_reproduction(reproduce)
