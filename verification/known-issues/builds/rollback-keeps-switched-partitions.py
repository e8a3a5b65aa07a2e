#!/usr/bin/env python3
"""A faulty keyed projector is deployed under the same version. Its rebuild fails in one of four partitions, and the
operator rolls the deploy back. The command reports success, but the other partitions keep the faulty rows.

CONTROL=1 uses one partition.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../checkpoints/lib"))
from totals import *


def reproduce():
    cluster = Cluster(1).start_cluster(1 if IS_CONTROL else 4)
    cluster.run_checked("deploy", build_jar("correct", ORDER_SOURCE + format_projector(KEYED_PROJECTOR)))
    for index in range(21):
        pay_and_wait(cluster, "totals", "order/%d" % index, min(index, 1))
    projector = format_projector(KEYED_PROJECTOR, "version = 1", "100 / pay.cents()")
    cluster.run_checked("deploy", build_jar("faulty", ORDER_SOURCE + projector))
    command = cluster.start_command("projection", "rebuild", "totals")
    wait_until(lambda: list_errors(cluster, "totals"), 60, "a failing build")
    time.sleep(1)
    cluster.call_checked("/v1/applications/order/rollback", {})
    log_message(command.communicate(timeout=60)[0].splitlines()[-1])
    found = cluster.read_rows("totals")["all"]["cents"], list_errors(cluster, "totals")
    return found[0] == 20 or bool(found[1]), "the total 20, or an error", found


run_reproduction(reproduce)
