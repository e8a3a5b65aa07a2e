#!/usr/bin/env python3
"""A reset that leaves a parent completed refuses its pending close policy, so the child is never asked to cancel.

The child is parked when its parent completes, so the policy waits. The operator undoes an unrelated signal of the parent,
with the only flag that the dry run offers, and then repairs the child. CONTROL=1 omits the reset.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def test_close_policy(cluster):
    cluster.start_cluster()
    cluster.deploy_source(read_source("Job"))
    cluster.send_signal("job/parent", "StartChild", childId="job/child", policy="REQUEST_CANCEL")
    wait_until(lambda: cluster.get_status("job/child") == "OPEN", 20, "an open child")
    cluster.send_signal("job/child", "StartTimer", name="fault", delayMs=1)
    wait_until(lambda: cluster.get_status("job/child") == "PARKED", 20, "a parked child")
    cluster.send_signal("job/parent", "Note", text="wrong")
    cluster.send_signal("job/parent", "Finish")
    wait_until(
        lambda: cluster.call_checked("/v1/deliveries?sender=job/parent")["deliveries"], 20, "a pending close policy"
    )
    if not IS_CONTROL:
        output = cluster.run_checked(
            "workflow", "reset", "job/parent", "--undo-signal", "Note", "--dry-run", output_limit=700
        )
        flags = [
            word
            for line in output.splitlines()
            if line.startswith("Needs:")
            for word in line.replace(": ", " ").split()[1:3]
        ]
        cluster.run_checked("workflow", "reset", "job/parent", "--undo-signal", "Note", *flags, output_limit=700)
    if cluster.get_status("job/parent") != "COMPLETED":
        raise RuntimeError("Expected a completed parent")
    cluster.run_checked("workflow", "cancel-task", "job/child", "timer:fault")
    is_cancelling = poll_until(lambda: cluster.get_workflow("job/child")["state"]["isCancelling"], 35)
    refusals = [
        delivery["failure"]["message"] for delivery in cluster.list_pages("/v1/deliveries?refused=true", "deliveries")
    ]
    return (
        is_cancelling,
        "the child of the completed parent gets its cancellation request",
        "isCancelling: %s, the parent's tasks: %s, refusals: %s"
        % (bool(is_cancelling), cluster.get_workflow("job/parent")["tasks"], refusals),
    )


run_test(test_close_policy)
