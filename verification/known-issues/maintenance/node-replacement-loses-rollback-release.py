#!/usr/bin/env python3
"""Replacing the nodes loses every JAR that only a rollback needs, after which rollbacks and backups fail.

MODE=remove (default) adds three nodes and runs `cluster remove` on the first three.
MODE=disk empties one data directory at a time, and waits for a healthy cluster in between.
MODE=diverged replaces the disks after a rollback, and loses the only release that replays a diverged history.
CONTROL=1 keeps one of the first three nodes, or its data directory.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *

MODE = os.environ.get("MODE", "remove")


def reproduce():
    cluster = start_application(node_count=3)
    cluster.send_signal("wallet/a", "Open", owner="owner")
    cluster.run_checked(
        "deploy",
        build_release("second", ON_CREDIT='if (credit.cents() > 500) context.emitEvent(new Statement("large"));'),
        "--takeover",
    )
    cluster.run_checked("finalize", "wallet")
    if MODE == "diverged":
        cluster.send_signal("wallet/a", "Credit", cents=1000)
        cluster.run_checked("rollback", "wallet")
        assert cluster.query_workflow("wallet/a").get(
            "state"
        ), "Expected the state of the diverged workflow, found none"
    replaced_indexes = range(2 if IS_CONTROL else 3)
    if MODE != "remove":
        for index in replaced_indexes:
            cluster.stop_node(index)
            shutil.rmtree(cluster.get_data_directory(index))
            cluster.start_node(index)
            wait_until(lambda: send_request(cluster.ports[index], "/health/ready")[0] == 200, 120, "a ready node")
            cluster.wait_until_healthy()
    else:
        for index in cluster.add_nodes(3):
            wait_until(lambda: send_request(cluster.ports[index], "/health/ready")[0] == 200, 120, "a ready node")
        cluster.run_checked("cluster", "remove", *("127.0.0.1:%d" % cluster.ports[index] for index in replaced_indexes))
        for index in replaced_indexes:
            cluster.kill_node(index)
        cluster.wait_until_healthy()
    time.sleep(7)  # Two intervals of the background fetch.
    log_message(
        "JAR counts:",
        [len(glob.glob(cluster.get_data_directory(index) + "/releases/*.jar")) for index in cluster.processes],
    )
    cluster.run_logged("cluster", "scrub")
    backup_exit_code, _ = cluster.run_logged("backup", "create", WORK_DIRECTORY + "/backup", timeout_seconds=60)
    if MODE == "diverged":
        log_message("Query:", cluster.call_api("/v1/workflows/wallet/a", timeout_seconds=5))
    command = ("replay",) if MODE == "diverged" else ("rollback", "wallet")
    exit_code, _ = cluster.run_logged(*command, timeout_seconds=40)
    if exit_code is None and MODE != "diverged":
        cluster.run_logged("deploy", build_release("third", VERSION=2), timeout_seconds=20)
    return (
        (backup_exit_code, exit_code) == (0, 0),
        "exit code 0 from the backup and the " + command[0],
        "exit codes %s and %s (None is a timeout)" % (backup_exit_code, exit_code),
    )


run_reproduction(reproduce)
