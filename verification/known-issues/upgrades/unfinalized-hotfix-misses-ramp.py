#!/usr/bin/env python3
"""A handler's hotfix is deployed below feature level 3, and a later deploy is rolled back. The ramping version keeps
the faulty handler, also after `finalize-upgrade`. Needs release 0.2.0 in PREVIOUS_INSTALLATION.

CONTROL=1 finalizes the upgrade first.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from wallets import *


def reproduce():
    cluster = Cluster(product_directory=os.environ["PREVIOUS_INSTALLATION"]).start_cluster()
    cluster.replace_build(0, PRODUCT_DIRECTORY)
    if IS_CONTROL:
        cluster.run_checked("cluster", "finalize-upgrade")
    cluster.run_checked("deploy", build_handler_release(1, "faulty"))
    cluster.run_checked("deploy", build_handler_release(2, "faulty"), "--ramp", 90)
    hotfix_jar = build_handler_release(1, "fixed")
    cluster.run_checked("deploy", hotfix_jar)
    cluster.run_checked("deploy", build_handler_release(1, "withdrawn"))
    cluster.run_checked("rollback", "wallet")
    cluster.run_checked("cluster", "finalize-upgrade")
    cluster.run_checked("deploy", hotfix_jar)
    results = collect_charge_results(cluster, open_ramped_wallets(cluster))
    return results == {"fixed"}, {"fixed"}, results


run_reproduction(reproduce)
