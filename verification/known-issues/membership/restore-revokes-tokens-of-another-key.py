#!/usr/bin/env python3
"""A restore revokes tokens of the new cluster's own key, if the backup was taken from nodes of release 0.2.0.

The original cluster has revoked its token `billing`. The new cluster has another security directory, and its own token
`billing`. Needs the unpacked release 0.2.0 in PREVIOUS_INSTALLATION. CONTROL=1 runs the original on the current build.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../stress/lib"))
from cluster import *


def reproduce(product_directory, directory, base_port, is_control):
    options = dict(node_count=1, is_secured=True, store_heap="384m", worker_heap="256m")
    original_directory = product_directory if is_control else os.environ["PREVIOUS_INSTALLATION"]
    original = Cluster(original_directory, directory + "/original", base_port, **options).start_cluster(1)
    original.create_token("billing", "read")
    original.run_checked("token", "revoke", "billing")
    original.launcher = product_directory + "/bin/pinlog"
    original.run_checked("backup", "create", directory + "/backup")
    original.stop_cluster()

    restored = Cluster(product_directory, directory + "/restored", base_port + 3, **options).start_cluster(1)
    token = restored.create_token("billing", "read")
    log_message(restored.run_checked("backup", "restore", directory + "/backup"))
    time.sleep(3)
    status, response = restored.send_request("/v1/cluster", token=token)
    return "status 200 for the new token", "status %d %s" % (status, response.get("message", "")), status == 200


run_reproduction(reproduce)
