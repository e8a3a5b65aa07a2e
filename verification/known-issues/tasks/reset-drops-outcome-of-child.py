#!/usr/bin/env python3
"""--undo-migration restores a parent that awaits a child, and drops that child's outcome without a flag or a notice.

Version 2 has lost its ChildHandler by mistake, so it only records the outcome. The operator undoes the migration.
CONTROL=1 keeps the handler in version 2.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def test_outcome(cluster):
    cluster.start_cluster()
    cluster.deploy_source(read_source("Job"))
    cluster.send_signal("job/parent", "Start", label="parent")
    cluster.deploy_source(
        read_source(
            "Job",
            {
                "version = 1": "version = 2",
                " ChildHandler<Event>,": " ChildHandler<Event>," if IS_CONTROL else "",
                "  public State createInitialState": "  @Migration(from = 1) static State migrateState(State state) { return state; }\n  public State createInitialState",
            },
        )
    )
    cluster.run_checked("workflow", "migrate", "job", "--from", 1, "--to", 2)
    cluster.send_signal("job/parent", "StartChild", childId="job/child", policy="TERMINATE")
    wait_until(lambda: cluster.get_status("job/child") == "OPEN", 20, "an open child")
    cluster.send_signal("job/child", "Finish")
    wait_until(lambda: not cluster.get_workflow("job/parent")["tasks"], 20, "the outcome of the child")
    exit_status, output = cluster.run_command("workflow", "reset", "job/parent", "--undo-migration")
    if exit_status != 0:
        if "child:" not in output:
            raise RuntimeError("Expected a reset, or a refusal that names the child, found: " + output)
        return True, "the outcome, or a refusal that names the child", "a refusal"
    events = poll_until(lambda: cluster.get_events("job/parent"), 10)
    return (
        events,
        "the restored state gets the outcome, or the reset needs a flag for the child",
        "a reset without a flag, the events %s, and the tasks %s"
        % (events or [], cluster.get_workflow("job/parent")["tasks"]),
    )


run_test(test_outcome)
