#!/usr/bin/env python3
"""`release patch` succeeds, but misses the projector of the live JDBC tables if the owner has not read its checkpoint.

Version 2 of the projection cannot create its tables. The node is upgraded while the database is down.
Needs the unpacked release 0.2.0 in PREVIOUS_INSTALLATION.
CONTROL=1 keeps the database running.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from accounts import *


def pay_and_read_total(cluster, postgres):
    cluster.send_signal("account/1", "Pay", amount=100)
    for name in ("revenue", "report"):
        cluster.call_checked("/v1/projections/%s/applied/account/1" % name)
    return int(postgres.execute_sql("SELECT sum(amount) FROM report.entries")[0][0])


def reproduce():
    cluster, postgres = start_cluster_with_postgres(os.environ["PREVIOUS_INSTALLATION"])
    cluster.run_checked("deploy", build_projecting_release("first", 1, factor=3))
    # This release changes only the projectors, so it serves no logic version.
    cluster.run_checked("deploy", build_projecting_release("live", 1))
    totals = [pay_and_read_total(cluster, postgres)]
    postgres.execute_sql("ALTER TABLE pinlog_projections.builds ADD CHECK (version = 1)")
    cluster.run_checked("deploy", build_projecting_release("pending", 1, jdbc_version=2))
    totals.append(pay_and_read_total(cluster, postgres))
    if not IS_CONTROL:
        postgres.crash_server()
    restart_on_build(cluster, PRODUCT_DIRECTORY)
    cluster.run_checked("cluster", "finalize-upgrade")
    arguments = list_patch_arguments("account", build_library("fixed", LIBRARY % 2))
    exit_code, output = cluster.run_command(*arguments)
    log_message(output)
    if not IS_CONTROL:
        postgres.start_server()
    cluster.call_checked("/v1/projections/report/applied/account/1")
    if exit_code != 0:
        cluster.run_checked(*arguments)
    cluster.run_checked("finalize", "account")
    totals.append(pay_and_read_total(cluster, postgres))
    if totals[-1] != 400:
        cluster.run_logged(*arguments)
        log_message("Total after a second patch and payment:", pay_and_read_total(cluster, postgres))
    return totals == [100, 200, 400], "the totals [100, 200, 400]", totals


run_reproduction(reproduce)
