#!/usr/bin/env python3
"""Before `finalize-upgrade`, a deploy adds a projection, and 0.2.0 rolls that deploy back. After the upgrade,
`release patch` fails, because it asks for the status of the removed projection. PREVIOUS_INSTALLATION must be 0.2.0.

CONTROL=1 rolls the deploy back before the return to 0.2.0.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from totals import *


def reproduce():
    previous = os.environ["PREVIOUS_INSTALLATION"]
    cluster = Cluster(1, product_directory=previous).start_cluster(1)
    cluster.run_checked("deploy", build_nested_release("first", ORDER_SOURCE, LIBRARY % 1, previous))
    restart_on_build(cluster, PRODUCT_DIRECTORY)
    source = ORDER_SOURCE + format_projector(KEYED_PROJECTOR)
    cluster.run_checked("deploy", build_nested_release("projecting", source, LIBRARY % 1, previous))
    if IS_CONTROL:
        cluster.run_checked("rollback", "order")
    restart_on_build(cluster, previous)
    if not IS_CONTROL:
        cluster.run_checked("rollback", "order")
    restart_on_build(cluster, PRODUCT_DIRECTORY)
    cluster.run_checked("cluster", "finalize-upgrade")
    exit_code, output = cluster.run_command(*list_patch_arguments("order", build_library("patch", LIBRARY % 2)))
    return exit_code == 0, "exit code 0", (exit_code, output)


run_reproduction(reproduce)
