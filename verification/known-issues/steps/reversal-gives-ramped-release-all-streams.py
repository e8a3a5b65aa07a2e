#!/usr/bin/env python3
"""After an automatic reversal, a faulty release that `--ramp 0` had stopped gets every new stream.

Version 2 ramps at 10%, then at 0%. Its fix takes over at 10%, the ramp ends, and the fix disagrees with its shadow.
MODE=partial omits `--ramp 0`, so the faulty release had 10%. CONTROL=1 does not end the fix's ramp.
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
    deploy_checked(cluster, faulty, "ramp=10")
    ramped_id = next(
        stream_id
        for stream_id in ("claim/old-%d" % index for index in range(500))
        if send_checked(cluster, stream_id, "1", "Approve", cents=10)["logicVersion"] == 2
    )
    if MODE != "partial":
        deploy_checked(cluster, faulty, "ramp=0")
    deploy_checked(cluster, fix, "takeover&ramp=10")
    if not is_control:
        deploy_checked(cluster, fix)
    cause_reversal(cluster, ramped_id)
    stream_ids = ["claim/new-%d" % index for index in range(50)]
    for stream_id in stream_ids:
        send_checked(cluster, stream_id, "1", "Approve", cents=5000)
    count = sum(query_workflow(cluster, stream_id)["state"]["paidCents"] != 5000 for stream_id in stream_ids)
    max_count = 15 if MODE == "partial" else 0
    return "at most %d of 50 new claims paid twice" % max_count, count, count <= max_count


run_reproduction(reproduce)
