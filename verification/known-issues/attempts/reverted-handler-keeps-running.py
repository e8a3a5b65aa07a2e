#!/usr/bin/env python3
"""The effect handler of a reverted takeover keeps paying twice the amount, although no later deploy contains it.

By default, version 2 is deployed with --ramp 10 between the takeover and its reversal. CONTROL=1 omits that deploy.
MODE=rollback: version 2 is deployed fully, and rolled back after the reversal. CONTROL=1 rolls it back before it.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from payouts import *


DIVERGENCE = 'if (event instanceof Approve large && large.cents() > 1000) context.cancelTimer("review");'


def reproduce(product_directory, directory, base_port, is_control):
    first_jar = build_payout_jar(product_directory, directory, "first")
    faulty_jar = build_payout_jar(product_directory, directory, "faulty", statement=DIVERGENCE, factor=2)
    second_jar = build_payout_jar(product_directory, directory, "second", version=2)
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, first_jar)
    for stream_id in ("claim/mismatch", "claim/a"):
        send_checked(cluster, stream_id, "start", "Approve", cents=0)
        wait_for_state(cluster, stream_id)
    deploy_checked(cluster, faulty_jar, "takeover")
    if MODE == "rollback":
        deploy_checked(cluster, second_jar)
        if is_control:
            cluster.run_checked("rollback", "freight")
    elif not is_control:
        cluster.run_checked("deploy", second_jar, "--ramp", 10)
    history = cluster.run_checked("release", "history", "freight")
    log_message(cluster.send_signal("claim/mismatch", "large", "Approve", {"cents": 5000}))
    wait_until(lambda: cluster.run_checked("release", "history", "freight") != history, 60, "the reversal")
    time.sleep(3)
    if MODE == "rollback" and not is_control:
        log_message(cluster.run_checked("rollback", "freight"))
    log_message(cluster.run_checked("release", "history", "freight"))
    send_checked(cluster, "claim/a", "payment", "Approve", cents=100)
    paid_cents = wait_for_state(cluster, "claim/a")["paidCents"]
    return "100 cents paid", "%d cents paid" % paid_cents, paid_cents == 100


run_reproduction(reproduce)
