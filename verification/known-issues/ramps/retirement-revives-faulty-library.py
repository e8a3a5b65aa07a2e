#!/usr/bin/env python3
"""`release retire` replaces a fallback projector whose nested library is fixed with one whose library is faulty.

Versions 2 and 3 emit Fee, and are rolled back. Version 3 has the fix, and is retired.
CONTROL=1 omits the retirement.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../suppliers/lib"))
from accounts import *

KEYED_PROJECTOR_SOURCE = PROJECTORS_SOURCE[: PROJECTORS_SOURCE.rindex("@Projection")] % {
    "amount": "Rates.scaleAmount(event.amount())"
}


def build_version(version, factor):
    fee_class = "record Fee(long amount) implements Revenue {}" if version > 1 else ""
    source = LOGIC_SOURCE % (fee_class, version, "context.emitEvent(new Fee(7));" if version > 1 else "")
    return build_nested_release("version%d" % version, source + KEYED_PROJECTOR_SOURCE, LIBRARY % factor)


def retire_release(cluster, jar_path):
    if not IS_CONTROL:
        cluster.run_logged("release", "retire", compute_release_hash(jar_path))


def pay_and_read_total(cluster):
    cluster.send_signal("account/1", "Pay", amount=100)
    cluster.call_checked("/v1/projections/revenue/applied/account/1")
    return cluster.read_rows("revenue")["all"]["amount"]


def reproduce():
    fixed_jar = build_version(3, 1)
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", build_version(1, 1))
    cluster.run_checked("deploy", build_version(2, 10))
    pay_and_read_total(cluster)
    cluster.run_checked("deploy", fixed_jar)
    cluster.run_checked("rollback", "account", "--to", 1)
    cluster.run_checked(
        "deploy", build_nested_release("next", LOGIC_SOURCE % ("", 4, "") + KEYED_PROJECTOR_SOURCE, LIBRARY % 1)
    )
    totals = [pay_and_read_total(cluster), pay_and_read_total(cluster)]
    assert totals[1] - totals[0] == 107, "Expected an increment of 107 before the retirement: %s" % totals
    retire_release(cluster, fixed_jar)
    increment = pay_and_read_total(cluster) - totals[1]
    return increment == 107, "an increment of 107", increment


run_reproduction(reproduce)
