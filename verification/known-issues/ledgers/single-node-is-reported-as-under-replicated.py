#!/usr/bin/env python3
"""`cluster status` of a single node says that its groups lack replicas until more nodes join, although none can join.

CONTROL=1 starts three nodes."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port, 3 if is_control else 1)
    summary = cluster.run_checked("cluster", "status").split("\n\n")[0]
    return "no advice to add nodes", summary, "until more nodes join" not in summary


run_reproduction(reproduce)
