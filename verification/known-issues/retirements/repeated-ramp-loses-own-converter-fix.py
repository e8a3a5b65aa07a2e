#!/usr/bin/env python3
"""A ramp fixes an upcaster, and is rolled back. The next release refactors the faulty upcaster without fixing it.
The fix then ramps again. A later deploy without the upcaster takes the faulty one, although the fix was deployed last.

CONTROL=1 omits the first ramp and its rollback.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../checkpoints/lib"))
from payments import *


def create_faulty_source(version):
    return create_payment_source(version, "pay.euros() * 10" if version == 1 else "Math.multiplyExact(pay.euros(), 10)")


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", build_jar("first", create_faulty_source(1)))
    ramp = build_jar("ramp", create_payment_source(3, "pay.euros() * 100"))
    if not IS_CONTROL:
        cluster.run_checked("deploy", ramp, "--ramp", 10)
        cluster.run_checked("rollback", "account")
    cluster.run_checked("deploy", build_jar("second", create_faulty_source(2)))
    cluster.run_checked("deploy", ramp, "--ramp", 50)
    log_message(cluster.run_checked("deploy", build_jar("last", create_payment_source(4))))
    balance = pay_five_euros(cluster, "account/a")
    return balance == 500, 500, balance


run_reproduction(reproduce)
