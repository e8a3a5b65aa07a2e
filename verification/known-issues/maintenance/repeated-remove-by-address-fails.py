#!/usr/bin/env python3
"""`cluster remove ADDRESS` fails with NOT_FOUND when it is repeated. CONTROL=1 names the node by its ID."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *


def reproduce():
    cluster = Cluster(4).start_cluster()
    address = "127.0.0.1:%d" % cluster.ports[3]
    status_line = re.search(r"^.*%s.*$" % address, cluster.run_checked("cluster", "status"), re.MULTILINE).group()
    node_name = re.search(r"\b[0-9a-f]{16}\b", status_line).group() if IS_CONTROL else address
    cluster.run_checked("cluster", "remove", node_name)
    cluster.kill_node(3)
    time.sleep(2)  # The new cluster map reaches every node.
    exit_code, output = cluster.run_logged("cluster", "remove", node_name)
    return exit_code == 0, "exit code 0", "exit code %s: %s" % (exit_code, output)


run_reproduction(reproduce)
