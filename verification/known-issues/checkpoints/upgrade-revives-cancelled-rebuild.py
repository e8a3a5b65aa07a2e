#!/usr/bin/env python3
"""A rebuild of keyed rows stalls. After a return to 0.2.0, another version and a rollback cancel it, and a workflow is
deleted. The next upgrade starts the rebuild again, which is refused for good. PREVIOUS_INSTALLATION must be 0.2.0.

CONTROL=1 requests the rebuild on 0.2.0.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from totals import *


def reproduce():
    previous = os.environ["PREVIOUS_INSTALLATION"]
    cluster = Cluster(1, product_directory=previous).start_cluster(1)

    def deploy_projector(name, *arguments):
        source = ORDER_SOURCE + format_projector(KEYED_PROJECTOR, *arguments)
        cluster.run_checked("deploy", build_jar(name, source, previous))

    deploy_projector("correct")
    pay_and_wait(cluster, "totals", "order/free", 0)
    if not IS_CONTROL:
        restart_on_build(cluster, PRODUCT_DIRECTORY)
    deploy_projector("faulty", "version = 1", "1 / pay.cents()")
    cluster.run_logged("projection", "rebuild", "totals")
    restart_on_build(cluster, previous)
    deploy_projector("second", "version = 2", "1 / pay.cents()")
    cluster.run_checked("rollback", "order", "--to", 1)
    cluster.read_rows("totals")
    cluster.run_checked("workflow", "delete", "order/free", "--yes")
    restart_on_build(cluster, PRODUCT_DIRECTORY)
    pay_and_wait(cluster, "totals", "order/a", 1)
    has_ended = poll_until(lambda: not list_partitions(cluster, "totals")[0]["rebuilding"], 20)
    return has_ended, "no rebuild", list_errors(cluster, "totals")


run_reproduction(reproduce)
