#!/usr/bin/env python3
"""After a deletion, version 2 of a projection is refused, and so is other code under version 1. The first JAR,
which computed the live rows, is then deployed again. The rows are exact, but `rebuilding` and the refusal stay.

MODE=keyed uses keyed rows. CONTROL=1 rolls back twice instead of deploying the first JAR again.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../checkpoints/lib"))
from totals import *


def reproduce():
    cluster, postgres = start_cluster_with_postgres()
    name, template = ("totals", KEYED_PROJECTOR) if MODE == "keyed" else ("report", JDBC_PROJECTOR)
    jars = [
        build_jar("release%d" % index, ORDER_SOURCE + format_projector(template, *arguments))
        for index, arguments in enumerate([(), ("version = 2",), ("version = 1", "pay.cents() * 100")])
    ]
    cluster.run_checked("deploy", jars[0])
    pay_and_wait(cluster, name, "order/a", 1)
    cluster.run_checked("workflow", "delete", "order/a", "--yes")
    for jar in jars[1:]:
        cluster.run_checked("deploy", jar)
        time.sleep(3)
        wait_until(lambda: list_errors(cluster, name), 60, "a refusal")
    for arguments in [("rollback", "order")] * 2 if IS_CONTROL else [("deploy", jars[0])]:
        cluster.run_checked(*arguments)
    pay_and_wait(cluster, name, "order/b", 2)
    time.sleep(8)
    found = list_partitions(cluster, name)[0]["rebuilding"], list_errors(cluster, name)
    return found == (False, []), "no rebuild, and no error", found


run_reproduction(reproduce)
