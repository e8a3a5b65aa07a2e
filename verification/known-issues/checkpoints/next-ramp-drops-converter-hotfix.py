#!/usr/bin/env python3
"""A deploy that passes a ramp takes the ramp's faulty upcaster instead of a later hotfix.

After the hotfix, the next logic version ramps with the unchanged upcaster. CONTROL=1 ramps the same version again.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from payments import *


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    faulty, fixed = "pay.euros() * 10", "pay.euros() * 100"
    cluster.run_checked("deploy", build_jar("first", create_payment_source(1, faulty)))
    ramp = build_jar("ramp", create_payment_source(2, faulty))
    cluster.run_checked("deploy", ramp, "--ramp", 10)
    if not IS_CONTROL:
        ramp = build_jar("next", create_payment_source(3, faulty))
    cluster.run_checked("deploy", build_jar("hotfix", create_payment_source(1, fixed)), "--takeover")
    cluster.run_checked("deploy", ramp, "--ramp", 20)
    log_message(cluster.run_checked("deploy", build_jar("last", create_payment_source(4))))
    balance = pay_five_euros(cluster, "account/a")
    return balance == 500, 500, balance


run_reproduction(reproduce)
