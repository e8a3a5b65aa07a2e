#!/usr/bin/env python3
"""After a deletion, one partition refuses `projection rebuild` of PREVIOUS_INSTALLATION, which must be 0.2.0. The
others have started the pending tables, which are never dropped, so the projection's error stays.

CONTROL=1 uses this build's command.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from totals import *
from concurrent.futures import ThreadPoolExecutor


def reproduce():
    cluster, postgres = start_cluster_with_postgres()
    environment = cluster.environment
    cluster.stop_cluster()
    cluster = Cluster(1, "partitioned")
    cluster.environment = environment
    cluster.start_cluster(4)
    cluster.run_checked("deploy", build_jar("retaining", ORDER_SOURCE + format_projector(JDBC_PROJECTOR)))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda index: cluster.send_signal("order/%d" % index, "Pay", cents=1), range(1200)))
    pay_and_wait(cluster, "report", "order/free", 0)
    cluster.run_checked("workflow", "delete", "order/0", "--yes")
    cluster.launcher = (PRODUCT_DIRECTORY if IS_CONTROL else os.environ["PREVIOUS_INSTALLATION"]) + "/bin/pinlog"
    cluster.run_logged("projection", "rebuild", "report")
    cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
    pay_and_wait(cluster, "report", "order/last", 1)
    has_ended = poll_until(lambda: not any(status["rebuilding"] for status in list_partitions(cluster, "report")), 20)
    return has_ended, "no rebuild", list_errors(cluster, "report")


run_reproduction(reproduce)
