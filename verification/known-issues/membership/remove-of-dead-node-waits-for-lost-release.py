#!/usr/bin/env python3
"""`cluster remove` of a dead node never finishes in a cluster that lost a rollback's JAR under release 0.2.0.

The JAR is lost by replacing each disk on 0.2.0, which PREVIOUS_INSTALLATION names. After the upgrade, node 2 dies,
node 3 joins, and the operator removes node 2. CONTROL=1 keeps one disk, and so the JAR.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../maintenance/lib"))
from wallets import *


def restart_node(cluster, index, is_wiped):
    cluster.stop_node(index)
    if is_wiped:
        shutil.rmtree(cluster.get_data_directory(index))
    cluster.start_node(index)
    wait_until(lambda: send_request(cluster.ports[index], "/health/ready")[0] == 200, 150, "a ready node")
    cluster.wait_until_healthy()


def reproduce():
    previous_directory = os.environ["PREVIOUS_INSTALLATION"]
    cluster = Cluster(3, product_directory=previous_directory).start_cluster(1)
    cluster.run_checked("deploy", build_release("first", previous_directory))
    cluster.send_signal("wallet/a", "Open", owner="owner")
    cluster.run_checked("deploy", build_release("second", previous_directory, METHODS="void log() {}"), "--takeover")
    cluster.run_checked("finalize", "wallet")
    for index in range(2 if IS_CONTROL else 3):
        restart_node(cluster, index, True)
    cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
    for index in range(3):
        restart_node(cluster, index, False)
    cluster.run_checked("cluster", "finalize-upgrade")
    cluster.kill_node(2)
    cluster.add_nodes(1)
    wait_until(lambda: send_request(cluster.ports[3], "/health/ready")[0] == 200, 150, "a ready node 3")
    exit_code, output = cluster.run_logged("cluster", "remove", "127.0.0.1:%d" % cluster.ports[2], "--timeout", 45)
    return exit_code == 0, "exit code 0", "exit code %s: %s" % (exit_code, output.splitlines()[-1])


run_reproduction(reproduce)
