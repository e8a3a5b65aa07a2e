#!/usr/bin/env python3
"""A version ramps again after the hotfix of an upcaster. A later deploy without the upcaster takes the faulty one.

The ramp has only refactored the faulty upcaster, before the hotfix.
MODE=unchanged, which passes, gives it the first release's upcaster, which calls a method of the logic.
CONTROL=1 omits the rollback, so the second ramp only raises the percentage.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../checkpoints/lib"))
from payments import *


def create_source(version, factor):
    if MODE != "unchanged":
        template = "pay.euros() * %d" if version == 1 else "Math.multiplyExact(pay.euros(), %d)"
        return create_payment_source(version, template % factor)
    method = "static long convertToCents(long euros) { return euros * %d; }\n" % factor
    return create_payment_source(version, "convertToCents(pay.euros())").replace("@Upcaster", method + "@Upcaster")


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", build_jar("first", create_source(1, 10)))
    ramp_jar = build_jar("ramp", create_source(2, 10))
    cluster.run_checked("deploy", ramp_jar, "--ramp", 10)
    if not IS_CONTROL:
        cluster.run_checked("rollback", "account")
    cluster.run_checked("deploy", build_jar("hotfix", create_source(1, 100)), "--takeover")
    cluster.run_checked("finalize", "account")
    cluster.run_checked("deploy", ramp_jar, "--ramp", 20)
    balances = [pay_five_euros(cluster, "account/a")]
    log_message(cluster.run_checked("deploy", build_jar("last", create_payment_source(3))))
    balances.append(pay_five_euros(cluster, "account/b"))
    return balances == [500, 500], [500, 500], balances


run_reproduction(reproduce)
