#!/usr/bin/env python3
"""A restore resets the attempts of pending effects, so an effect runs more often than its maxAttempts.

docs/backup.md lists pending effects as restored. CONTROL=1 restarts the node instead of restoring a backup.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *


def reproduce():
    cluster = start_application(MAX_ATTEMPTS=3)
    cluster.send_signal("wallet/a", "Open", owner="owner")
    cluster.send_signal("wallet/a", "Charge", close=False)

    def retry_until(predicate):
        while not poll_until(predicate, 6):
            cluster.call_api("/v1/workflows/wallet/a/retry-task", {"taskId": "effect:1:0"})
            assert get_time() < 300, "Timeout after 300 s: expected the next attempt"

    retry_until(lambda: cluster.query_workflow("wallet/a")["tasks"][0].get("failedAttemptCount") == 2)
    log_message("Before:", cluster.query_workflow("wallet/a")["tasks"])
    cluster.run_checked("backup", "create", WORK_DIRECTORY + "/backup")
    cluster.stop_cluster()
    assert count_attempts() == 2, "Expected 2 attempts before the backup, found %d" % count_attempts()
    if IS_CONTROL:
        cluster.start_node(0)
        cluster.wait_until_healthy()
    else:
        cluster = Cluster(name="restored", port_offset=3).start_cluster()
        cluster.run_checked("backup", "restore", WORK_DIRECTORY + "/backup")
    log_message("After:", cluster.query_workflow("wallet/a")["tasks"])
    retry_until(lambda: cluster.query_workflow("wallet/a")["taskCount"] == 0)
    return count_attempts() <= 3, "at most 3 attempts (maxAttempts)", "%d attempts" % count_attempts()


run_reproduction(reproduce)
