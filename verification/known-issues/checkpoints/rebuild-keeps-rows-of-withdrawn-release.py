#!/usr/bin/env python3
"""A faulty change of a projector is deployed under the same version. `projection rebuild` fails partway, and the
operator rolls the deploy back. The earlier release completes the faulty pending build, which replaces the exact rows.

CONTROL=1 deploys the change under version 2, whose build the rollback discards.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from totals import *
from concurrent.futures import ThreadPoolExecutor

NAMES = "totals", "report"
ORDER_COUNT = 1200


def reproduce():
    cluster, postgres = start_cluster_with_postgres()

    def deploy_projectors(name, *arguments):
        projectors = [format_projector(template, *arguments) for template in (KEYED_PROJECTOR, JDBC_PROJECTOR)]
        cluster.run_checked("deploy", build_jar(name, ORDER_SOURCE + "".join(projectors)))

    def read_totals():
        return [read_keyed_total(cluster), read_jdbc_total(postgres)]

    deploy_projectors("correct")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda index: cluster.send_signal("order/%d" % index, "Pay", cents=1), range(ORDER_COUNT)))
    cluster.send_signal("order/free", "Pay", cents=0)
    for name in NAMES:
        cluster.call_checked("/v1/projections/%s/applied/order/free?position=0" % name)
    deploy_projectors("faulty", "version = %d" % (2 if IS_CONTROL else 1), "100 / pay.cents()")
    if not IS_CONTROL:
        for process in [cluster.start_command("projection", "rebuild", name) for name in NAMES]:
            log_message(process.communicate(timeout=120)[0].splitlines()[-1])
    wait_until(lambda: all(list_errors(cluster, name) for name in NAMES), 60, "failing builds")
    assert read_totals() == [ORDER_COUNT] * 2, read_totals()
    cluster.run_logged("rollback", "order")
    wait_until(lambda: not any(list_partitions(cluster, name)[0]["rebuilding"] for name in NAMES), 60, "no rebuild")
    found = read_totals(), [error for name in NAMES for error in list_errors(cluster, name)]
    return found == ([ORDER_COUNT] * 2, []), ([ORDER_COUNT] * 2, []), found


run_reproduction(reproduce)
