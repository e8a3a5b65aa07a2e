#!/usr/bin/env python3
"""A moved or copied local cluster that was created with --secure still reads its keys from the original directory.

After a move, every node exits. CONTROL=1 creates the cluster without --secure.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../operator/lib"))
from fixture import *


def run_test(installation, directory):
    cluster = Cluster(installation, directory + "/client", BASE_PORT, 1)
    original, moved = directory + "/original", directory + "/moved"
    options = ["--nodes", 1, "--partitions", 1, "--base-port", BASE_PORT] + ([] if IS_CONTROL else ["--secure"])
    try:
        cluster.run_checked("cluster", "start", "--data-dir", original, *options)
    finally:
        cluster.run_command("cluster", "stop", "--data-dir", original)
    os.rename(original, moved)
    try:
        exit_status, _ = cluster.run_command("cluster", "start", "--data-dir", moved)
    finally:
        cluster.run_command("cluster", "stop", "--data-dir", moved)
    return {"exit_status": 0}, {"exit_status": exit_status}


run_case(run_test)
