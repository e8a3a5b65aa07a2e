#!/usr/bin/env python3
"""After a deletion, version 2 of a JDBC projection is refused. Its rollback and a fix of version 1 both happen while
PostgreSQL is down. The live tables then count as withdrawn: the error stays, and the fix does not reach them.

CONTROL=1 omits the outage.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from totals import *


def reproduce():
    cluster, postgres = start_cluster_with_postgres()
    name = "report"

    def deploy_projector(release_name, *arguments):
        source = ORDER_SOURCE + format_projector(JDBC_PROJECTOR, *arguments) + "class %s {}" % release_name
        log_message(cluster.run_checked("deploy", build_jar(release_name, source)))

    deploy_projector("First")
    pay_and_wait(cluster, name, "order/a", 1)
    cluster.run_checked("workflow", "delete", "order/a", "--yes")
    deploy_projector("Second", "version = 2")
    wait_until(lambda: list_errors(cluster, name), 60, "the refusal of version 2")
    if not IS_CONTROL:
        postgres.crash_server()
    cluster.run_checked("rollback", "order")
    deploy_projector("Fixed", "version = 1", "pay.cents() * 100")
    if not IS_CONTROL:
        postgres.start_server()
    pay_and_wait(cluster, name, "order/c", 5)
    found = read_jdbc_total(postgres), list_errors(cluster, name)
    return found == (501, []), (501, []), found


run_reproduction(reproduce)
