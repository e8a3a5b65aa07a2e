#!/usr/bin/env python3
"""A claim's effect runs on the handler of another stream type, if the claim's own release has no handler.

Version 2 of the claim omits the handler, which version 1's release supplies. Then a release with only the type shipment
has an effect of the same name. CONTROL=1 keeps the handler in version 2.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from payouts import *


def reproduce(product_directory, directory, base_port, is_control):
    jar_paths = [
        build_payout_jar(product_directory, directory, "first"),
        build_payout_jar(product_directory, directory, "second", version=2, factor=1 if is_control else None),
        build_payout_jar(product_directory, directory, "shipment", stream_type="shipment", factor=-1),
    ]
    cluster = start_cluster(product_directory, directory, base_port)
    paid_cents = []
    for index, jar_path in enumerate(jar_paths):
        log_message(cluster.run_checked("deploy", jar_path))
        send_checked(cluster, "claim/%d" % index, "payment", "Approve", cents=100)
        paid_cents.append(wait_for_state(cluster, "claim/%d" % index)["paidCents"])
    log_message(list_attempts(directory))
    return [100] * 3, paid_cents, paid_cents == [100] * 3


run_reproduction(reproduce)
