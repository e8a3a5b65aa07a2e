#!/usr/bin/env python3
"""`release retire` replaces a fixed fallback projector with the faulty one that preceded it.

Versions 2 and 3 emit Fee. Both are rolled back, and version 4 has no Fee.
Version 3 has fixed the projector of version 2, and is retired. CONTROL=1 omits the retirement.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from accounts import *


def pay_and_read_totals(cluster, postgres):
    cluster.send_signal("account/1", "Pay", amount=100)
    for name in ("revenue", "report"):
        cluster.call_checked("/v1/projections/%s/applied/account/1" % name)
    jdbc_total = int(postgres.execute_sql("SELECT sum(amount) FROM report.entries")[0][0])
    return cluster.read_rows("revenue")["all"]["amount"], jdbc_total


def reproduce():
    fixed_jar = build_projecting_release("fixed", 3, has_fee=True)
    cluster, postgres = start_cluster_with_postgres()
    cluster.run_checked("deploy", build_projecting_release("first", 1))
    cluster.run_checked("deploy", build_projecting_release("faulty", 2, has_fee=True, factor=10))
    totals = [pay_and_read_totals(cluster, postgres)]
    cluster.run_checked("deploy", fixed_jar)
    cluster.run_checked("rollback", "account", "--to", 1)
    cluster.run_checked("deploy", build_projecting_release("next", 4))
    totals.append(pay_and_read_totals(cluster, postgres))
    if not IS_CONTROL:
        cluster.run_logged("release", "retire", compute_release_hash(fixed_jar))
    totals.append(pay_and_read_totals(cluster, postgres))
    increments = [(after[0] - before[0], after[1] - before[1]) for before, after in zip(totals, totals[1:])]
    return increments == [(107, 107)] * 2, "keyed and JDBC increments of 107 for both payments", increments


run_reproduction(reproduce)
