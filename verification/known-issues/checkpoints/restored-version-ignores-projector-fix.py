#!/usr/bin/env python3
"""After a deletion, version 2 of a projection is refused, and the next JAR has the unchanged projector of version 1
again. The live rows then count as withdrawn: the error stays, and no later fix of the projector reaches them.

MODE=outage uses a JDBC projection, and runs `rollback` and the next deploy while PostgreSQL is down.
CONTROL=1 runs `rollback` before the next deploy, without an outage.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from totals import *


def reproduce():
    cluster, postgres = start_cluster_with_postgres()
    is_jdbc = MODE == "outage"
    name, template = ("report", JDBC_PROJECTOR) if is_jdbc else ("totals", KEYED_PROJECTOR)

    def deploy_projector(release_name, *arguments):
        source = ORDER_SOURCE + format_projector(template, *arguments) + "class %s {}" % release_name
        log_message(cluster.run_checked("deploy", build_jar(release_name, source)))

    deploy_projector("First")
    pay_and_wait(cluster, name, "order/a", 1)
    cluster.run_checked("workflow", "delete", "order/a", "--yes")
    deploy_projector("Second", "version = 2")
    wait_until(lambda: list_errors(cluster, name), 60, "the refusal of version 2")
    has_outage = is_jdbc and not IS_CONTROL
    if has_outage:
        postgres.crash_server()
    if has_outage or IS_CONTROL:
        cluster.run_checked("rollback", "order")
    deploy_projector("Third")
    if has_outage:
        postgres.start_server()
    pay_and_wait(cluster, name, "order/b", 2)
    deploy_projector("Fixed", "version = 1", "pay.cents() * 100")
    pay_and_wait(cluster, name, "order/c", 5)
    found = read_jdbc_total(postgres) if is_jdbc else read_keyed_total(cluster), list_errors(cluster, name)
    return found == (503, []), (503, []), found


run_reproduction(reproduce)
