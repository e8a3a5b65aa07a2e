#!/usr/bin/env python3
"""A deploy sets forgetsDeletedStreams. PostgreSQL then goes down, an unapplied workflow is deleted, and the deploy is
rolled back. The tables lack that workflow, and the projection's error is empty, at feature level 3.

CONTROL=1 stops PostgreSQL before the deploy.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from totals import *


def reproduce():
    cluster, postgres = start_cluster_with_postgres()
    cluster.run_checked("deploy", build_jar("retaining", ORDER_SOURCE + format_projector(JDBC_PROJECTOR)))
    pay_and_wait(cluster, "report", "order/a", 1)
    if IS_CONTROL:
        postgres.crash_server()
    projector = format_projector(JDBC_PROJECTOR, "version = 1, forgetsDeletedStreams = true")
    cluster.run_checked("deploy", build_jar("forgetting", ORDER_SOURCE + projector))
    if not IS_CONTROL:
        pay_and_wait(cluster, "report", "order/b", 0)
        postgres.crash_server()
    cluster.send_signal("order/c", "Pay", cents=10)
    cluster.run_checked("workflow", "delete", "order/c", "--yes")
    cluster.run_checked("rollback", "order")
    postgres.start_server()
    pay_and_wait(cluster, "report", "order/d", 100)
    found = read_jdbc_total(postgres), poll_until(lambda: "incomplete" in str(list_errors(cluster, "report")), 10)
    return found[0] == 111 or found[1], "a total of 111, or an error that reports incomplete rows", found


run_reproduction(reproduce)
