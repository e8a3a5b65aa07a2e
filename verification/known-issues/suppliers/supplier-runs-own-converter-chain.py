#!/usr/bin/env python3
"""The supplier of the upcaster from schema 1 also runs its faulty one from schema 2, which the current release has fixed.

MODE=retire (default): version 2 has the fix, version 3 deletes the upcaster from schema 1, and version 2 is retired.
MODE=deploy: one release both fixes and deletes. CONTROL=1 keeps version 2 deployed.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from accounts import *

MODE = os.environ.get("MODE", "retire")
SECOND_EVENT = '@Schema(name = "Pay", version = 2) record PayV2(long dimes) {}'
FIRST_UPCASTER = "@Upcaster static PayV2 convertDollars(PayV1 pay) { return new PayV2(pay.dollars() * 10); }"
SECOND_UPCASTER = "@Upcaster static Pay convertDimes(PayV2 pay) { return new Pay(pay.dimes() * %d); }"


def build_version(version, cents_per_dime):
    events = SECOND_EVENT + (OLD_EVENT if version < 3 else "")
    upcasters = SECOND_UPCASTER % cents_per_dime + (FIRST_UPCASTER if version < 3 else "")
    source = UPCASTING_SOURCE.replace("@Schema(version = 2)", "@Schema(version = 3)")
    return build_jar("account%d" % version, source % (events, version, "", upcasters))


def reproduce():
    jars = [build_version(1, 1), build_version(2, 10), build_version(3, 10)]
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", jars[0])
    if MODE == "retire" or IS_CONTROL:
        cluster.run_checked("deploy", jars[1])
    log_message(cluster.run_checked("deploy", jars[2]))
    if MODE == "retire" and not IS_CONTROL:
        cluster.run_logged("release", "retire", compute_release_hash(jars[1]))
    cents = pay_five_dollars(cluster, "account/1")
    return cents == 500, "500 cents", cents


run_reproduction(reproduce)
