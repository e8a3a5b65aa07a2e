#!/usr/bin/env python3
"""A restore that is interrupted during the activation leaves a revoked token valid, and cannot be repeated.

The original cluster has revoked `admin`. The new cluster has the same security directory, and the restore uses `admin`.
The node pauses for 0.5 s at "Activating partitions", and the command dies before it has read the answer.
CONTROL=1 lets the command continue.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../stress/lib"))
from cluster import *


def reproduce(product_directory, directory, base_port, is_control):
    options = dict(node_count=1, is_secured=True, store_heap="384m", worker_heap="256m")
    original = Cluster(product_directory, directory + "/original", base_port, **options).start_cluster(1)
    operator_token = original.create_token("operator", "admin")
    epoch = original.call_checked("/v1/streams/ledger/a/handoff", {"owner": "billing"})["epoch"]
    append = {"epoch": epoch, "expectedPosition": 0, "records": [create_signal("first", "Entry")]}
    original.call_checked("/v1/streams/ledger/a/records", append)
    original.run_checked("token", "revoke", "admin", token=operator_token)
    original.run_checked("backup", "create", directory + "/backup", token=operator_token)
    original.stop_cluster()

    shutil.copytree(directory + "/original/security", directory + "/restored/security")
    restored = Cluster(product_directory, directory + "/restored", base_port + 3, **options).start_cluster(1)
    command = subprocess.Popen(
        [restored.launcher, "backup", "restore", directory + "/backup"],
        env=dict(restored.environment, PINLOG_TOKEN=restored.admin_token),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    atexit.register(command.kill)
    next(line for line in command.stdout if "Activating partitions" in line)
    restored.processes[0].send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    command.send_signal(signal.SIGSTOP)
    restored.processes[0].send_signal(signal.SIGCONT)
    time.sleep(2)
    if is_control:
        command.send_signal(signal.SIGCONT)
        log_message("Restore:", command.wait(), command.stdout.read())
    else:
        command.kill()
        log_message("Repeated restore:", *restored.run_command("backup", "restore", directory + "/backup"))
    time.sleep(3)
    restored.call_checked("/v1/streams/ledger/a", token=operator_token)
    log_message(restored.run_checked("token", "list", token=operator_token))
    status = restored.send_request("/v1/streams/ledger/a")[0]
    return "status 401 for the revoked token", "status %d" % status, status == 401


run_reproduction(reproduce)
