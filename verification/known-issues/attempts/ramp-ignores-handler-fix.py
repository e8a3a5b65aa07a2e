#!/usr/bin/env python3
"""A handler's fix that is deployed during a ramp never runs, although the deploy exits 0.

Version 2 pays twice the amount. Its fix, with the same logic, is deployed with a higher --ramp. CONTROL=1 omits --ramp.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from payouts import *


def reproduce(product_directory, directory, base_port, is_control):
    first_jar = build_payout_jar(product_directory, directory, "first")
    faulty_jar = build_payout_jar(product_directory, directory, "faulty", version=2, factor=2)
    fixed_jar = build_payout_jar(product_directory, directory, "fixed", version=2)
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, first_jar)
    log_message(cluster.run_checked("deploy", faulty_jar, "--ramp", 10))
    log_message(cluster.run_checked("deploy", fixed_jar, "--takeover", *([] if is_control else ["--ramp", 50])))
    stream_ids = ["claim/%d" % index for index in range(20)]
    for stream_id in stream_ids:
        send_checked(cluster, stream_id, "payment", "Approve", cents=100)
    wrong_count = sum(wait_for_state(cluster, stream_id)["paidCents"] != 100 for stream_id in stream_ids)
    return "0 of 20 claims paid twice", "%d of 20 claims paid twice" % wrong_count, wrong_count == 0


run_reproduction(reproduce)
