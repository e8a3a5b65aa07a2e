#!/usr/bin/env python3
"""In a restored cluster, `workflow delete` removes a workflow that the original archived after the backup; the copy stays.

MODE=known-archive (fixed): the backup has the policy.
MODE=later-policy (default): the original got the policy after the backup, and the restored cluster gets the same one. The command succeeds.
CONTROL=1: the original expires nothing after the backup. A refusal that leaves the workflow readable is accepted.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *

MODE = os.environ.get("MODE", "later-policy")


def reproduce():
    original = start_application()
    archive = create_directory("archive")
    policy = ("retention", "set", "wallet", "--archive", "file://" + archive, "--closed-after")
    close_new_wallet(original, "wallet/a")
    if MODE == "known-archive":
        original.run_checked(*policy, "90d")
        time.sleep(6)
    original.run_checked("backup", "create", WORK_DIRECTORY + "/backup")
    if not IS_CONTROL:
        original.run_checked(*policy, "1s")
        wait_until(lambda: original.is_deleted("wallet/a"), 60, "the expiry in the original cluster")
    original.stop_cluster()
    restored = Cluster(name="restored", port_offset=3).start_cluster()
    restored.run_checked("backup", "restore", WORK_DIRECTORY + "/backup")
    if MODE == "later-policy":
        restored.run_checked(*policy, "90d")
        time.sleep(6)
    exit_code, output = restored.run_logged("workflow", "delete", "wallet/a", "--yes")
    is_deleted, copies = restored.is_deleted("wallet/a"), glob.glob(archive + "/*/streams/**/*.gz", recursive=True)
    return (
        (is_deleted and exit_code == 0 and not copies) or (not is_deleted and exit_code == 1),
        "the workflow and its copy are both deleted, or the command fails and changes nothing",
        "exit code %s, deleted from the cluster: %s, archived parts: %d" % (exit_code, is_deleted, len(copies)),
    )


run_reproduction(reproduce)
