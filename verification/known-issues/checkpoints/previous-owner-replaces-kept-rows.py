#!/usr/bin/env python3
"""Before `finalize-upgrade`, a new version of a keyed and of a JDBC projection is refused after a deletion. An owner on
0.2.0 then replaces the rows. After the upgrade they lack the deleted workflow, and no error says so.
PREVIOUS_INSTALLATION must be 0.2.0.

CONTROL=1 restarts the node on the same build.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from totals import *

NAMES = "totals", "report"


def reproduce():
    previous = os.environ["PREVIOUS_INSTALLATION"]
    postgres = Postgres(WORK_DIRECTORY + "/postgres", BASE_PORT + 5)
    cluster = Cluster(1, product_directory=previous)
    cluster.environment["PINLOG_SECRET_REPORTS"] = "jdbc:postgresql://127.0.0.1:%d/?user=postgres" % postgres.port
    restart_on_build(cluster.start_cluster(1), PRODUCT_DIRECTORY)

    def deploy_version(version):
        projectors = [format_projector(text, "version = %d" % version) for text in (KEYED_PROJECTOR, JDBC_PROJECTOR)]
        cluster.run_checked("deploy", build_jar("v%d" % version, ORDER_SOURCE + "".join(projectors), previous))

    deploy_version(1)
    pay_and_wait(cluster, "report", "order/a", 1)
    cluster.run_checked("workflow", "delete", "order/a", "--yes")
    deploy_version(2)
    wait_until(lambda: all(list_errors(cluster, name) for name in NAMES), 60, "the refusals of version 2")
    restart_on_build(cluster, PRODUCT_DIRECTORY if IS_CONTROL else previous)
    pay_and_wait(cluster, "report", "order/b", 10)
    time.sleep(3)
    restart_on_build(cluster, PRODUCT_DIRECTORY)
    cluster.run_checked("cluster", "finalize-upgrade")
    totals = [read_keyed_total(cluster), read_jdbc_total(postgres)]
    errors = [list_errors(cluster, name) for name in NAMES]
    is_correct = all(total == 11 or "incomplete" in str(error) for total, error in zip(totals, errors))
    return is_correct, "totals of 11, or errors that report incomplete rows", (totals, errors)


run_reproduction(reproduce)
