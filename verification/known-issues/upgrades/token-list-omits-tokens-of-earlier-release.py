#!/usr/bin/env python3
"""A backup of an earlier release is restored with the same security directory. Its tokens work, but `token list` omits
them. Needs the unpacked release 0.1.0 or 0.2.0 in PREVIOUS_INSTALLATION.

CONTROL=1 runs the original cluster on this build.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../stress/lib"))
from cluster import *


def reproduce(product_directory, directory, base_port, is_control):
    options = dict(node_count=1, is_secured=True, store_heap="384m", worker_heap="256m")
    original_product = product_directory if is_control else os.environ["PREVIOUS_INSTALLATION"]
    original = Cluster(original_product, directory + "/original", base_port, **options).start_cluster(1)
    token = original.create_token("monitor", "read")
    original.run_checked("backup", "create", directory + "/backup")
    original.stop_cluster()
    shutil.copytree(directory + "/original/security", directory + "/restored/security")
    restored = Cluster(product_directory, directory + "/restored", base_port + 3, **options).start_cluster(1)
    restored.run_checked("backup", "restore", directory + "/backup")
    status = restored.call_api("/v1/streams", token=token)[0]
    is_listed = "monitor" in restored.run_checked("token", "list")
    return (
        "a token that is listed or refused",
        "status %d, listed: %s" % (status, is_listed),
        is_listed or status == 401,
    )


run_reproduction(reproduce)
