#!/usr/bin/env python3
"""Restores a secured cluster's backup with a revoked caller, kills the command at its activation, and repeats it."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../stress/lib"))
from cluster import *


def reproduce(product_directory, directory, base_port, is_control):
    options = dict(node_count=1, store_heap="384m", worker_heap="256m")
    original = Cluster(product_directory, directory + "/original", base_port, is_secured=True, **options)
    original.start_cluster(1)
    caller_token, monitor_token = original.create_token("operator", "admin"), original.create_token("monitor", "read")
    original.run_checked("token", "revoke", "operator")
    original.call_checked("/v1/streams/ledger/a/handoff", {"owner": "billing"})
    original.run_checked("backup", "create", directory + "/backup")
    original.stop_cluster()
    violations = []

    def start_target(name, port_offset, has_same_key=True, is_secured=True):
        if has_same_key:
            shutil.copytree(directory + "/original/security", "%s/%s/security" % (directory, name))
        target_directory = directory + "/" + name
        return Cluster(product_directory, target_directory, base_port + port_offset, is_secured=is_secured, **options)

    def check_restore(cluster, backup_name, expected_exit_code, **command_options):
        exit_code, output = cluster.run_command("backup", "restore", directory + "/" + backup_name, **command_options)
        log_message(cluster.directory, backup_name, exit_code, output.splitlines()[-2:])
        if exit_code != expected_exit_code:
            violations.append((cluster.directory, backup_name, exit_code))

    def check_tokens(cluster):
        statuses = [cluster.call_api("/v1/cluster", token=token)[0] for token in (caller_token, monitor_token)]
        log_message("Statuses of the revoked and the valid token:", statuses)
        if statuses != [401, 200]:
            violations.append((cluster.directory, statuses))

    interrupted = start_target("interrupted", 1).start_cluster(4)
    process = subprocess.Popen(
        [interrupted.launcher, "backup", "restore", directory + "/backup"],
        env=dict(interrupted.environment, PINLOG_TOKEN=caller_token),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    for line in process.stdout:
        if "remaining token" in line or ("Activating" in line and os.environ.get("MODE") == "activation"):
            process.kill()
    log_message("Interrupted with exit code", process.wait())
    log_message(interrupted.run_command("backup", "create", directory + "/pending-backup"))
    check_restore(interrupted, "backup", 0, token=caller_token)
    check_restore(interrupted, "backup", 1)
    check_tokens(interrupted)
    interrupted.run_checked("backup", "create", directory + "/second-backup")
    interrupted.stop_cluster()
    for port_offset, (name, has_same_key, is_secured) in enumerate(
        (("same-key", True, True), ("new-key", False, True), ("unsecured", False, False)), 2
    ):
        target = start_target(name, port_offset, has_same_key, is_secured).start_cluster(4)
        check_restore(target, "second-backup", 0)
        check_restore(target, "second-backup", 1)
        if has_same_key:
            check_tokens(target)
        target.stop_cluster()
    return "no violation", violations, not violations


run_reproduction(reproduce)
