#!/usr/bin/env python3
"""`release patch` succeeds, but the live JDBC tables keep the old library if their release is retired.

The projection is removed, its release is retired, and it returns with a version that cannot create its tables.
CONTROL=1 does not retire the release.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "suppliers", "lib"))
from accounts import *


def pay_and_read_total(cluster, postgres):
    cluster.send_signal("account/1", "Pay", amount=100)
    cluster.call_checked("/v1/projections/report/applied/account/1")
    return int(postgres.execute_sql("SELECT sum(amount) FROM report.entries")[0][0])


def check_patch():
    cluster, postgres = start_cluster_with_postgres()
    cluster.run_checked("deploy", build_projecting_release("first", 1, factor=3))
    # This release changes only the projectors, so it serves no logic version.
    live_jar = build_projecting_release("live", 1)
    cluster.run_checked("deploy", live_jar)
    totals = [pay_and_read_total(cluster, postgres)]
    logic_jar = build_nested_release("logic", LOGIC_SOURCE % ("", 2, ""), LIBRARY % 1)
    cluster.run_checked("deploy", logic_jar, "--remove-projection", "report", "--remove-projection", "revenue")
    if not IS_CONTROL:
        log_message(cluster.run_checked("release", "retire", compute_release_hash(live_jar)))
    postgres.execute_sql("ALTER TABLE pinlog_projections.builds ADD CHECK (version = 1)")
    cluster.run_checked("deploy", build_projecting_release("pending", 3, jdbc_version=2))
    log_message(cluster.run_checked(*list_patch_arguments("account", build_library("fixed", LIBRARY % 2))))
    cluster.run_checked("finalize", "account")
    totals.append(pay_and_read_total(cluster, postgres))
    return totals == [100, 300], "the totals [100, 300]", totals


run_reproduction(check_patch)
