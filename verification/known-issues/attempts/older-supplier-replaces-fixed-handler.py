#!/usr/bin/env python3
"""Streams that ran their own release's fixed handler get an older release's faulty one, which pays twice the amount.

Version 1 has the faulty handler. Version 2 has the fix and a ramp, and version 3 reads only a new request schema.
CONTROL=1 ends the ramp before version 3 is deployed.
MODE=takeover: version 3 follows version 1, which the fix then takes over. CONTROL=1 takes it over before version 3.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from payouts import *


REFACTORING = 'if (event == null) throw new IllegalStateException("no event");'


def reproduce(product_directory, directory, base_port, is_control):
    faulty_jar = build_payout_jar(product_directory, directory, "faulty", factor=2)
    fixed_jar = build_payout_jar(product_directory, directory, "fixed", 1 if MODE == "takeover" else 2, REFACTORING)
    third_jar = build_payout_jar(product_directory, directory, "third", version=3, request_version=2)
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, faulty_jar)
    if MODE != "takeover":
        deploy_checked(cluster, fixed_jar, "ramp=99")
    logic_version = send_checked(cluster, "claim/a", "start", "Approve", cents=0)["logicVersion"]
    assert logic_version == (1 if MODE == "takeover" else 2), "Unexpected logic version %d" % logic_version
    wait_for_state(cluster, "claim/a")
    if is_control:
        deploy_checked(cluster, fixed_jar, "takeover")
    log_message(cluster.run_checked("deploy", third_jar))
    if MODE == "takeover" and not is_control:
        log_message(cluster.run_checked("deploy", fixed_jar, "--takeover"))
        cluster.run_checked("finalize", "freight")
    send_checked(cluster, "claim/a", "payment", "Approve", cents=100)
    paid_cents = wait_for_state(cluster, "claim/a")["paidCents"]
    return "100 cents paid", "%d cents paid" % paid_cents, paid_cents == 100


run_reproduction(reproduce)
