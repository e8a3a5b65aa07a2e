#!/usr/bin/env python3
"""--undo-migration refuses a child's pending start but keeps its link, so the parent waits for a child that never starts.

Version 2 adds an optional field to Start, in schema version 2. After its rollback, a migrated parent's start stays pending,
and the operator undoes the migration. With CONTROL=1 the field has a value, so the two starts have different data.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def test_start(cluster):
    cluster.start_cluster()
    cluster.deploy_source(read_source("Job"))
    cluster.send_signal("job/parent", "Start", label="parent")
    cluster.deploy_source(
        read_source(
            "Job",
            {
                "version = 1": "version = 2",
                "record Start(String label) implements Event {}": "@Schema(version = 2) record Start(String label, Optional<String> note) implements Event {}\n"
                '@Schema(name = "Start", version = 1) record StartV1(String label) {}',
                'new Start("child")': 'new Start("child", %s)'
                % ('Optional.of("note")' if IS_CONTROL else "Optional.empty()"),
                "  public State createInitialState": "  @Upcaster static Start upcastStart(StartV1 start) { return new Start(start.label(), Optional.empty()); }\n"
                "  @Migration(from = 1) static State migrateState(State state) { return state; }\n  public State createInitialState",
            },
        )
    )
    cluster.run_checked("workflow", "migrate", "job", "--from", 1, "--to", 2)
    cluster.run_checked("rollback", "job")
    cluster.send_signal("job/parent", "StartChild", childId="job/child", policy="ABANDON")
    wait_until(
        lambda: any(
            delivery.get("failure") for delivery in cluster.list_pages("/v1/deliveries?sender=job/parent", "deliveries")
        ),
        20,
        "a pending start",
    )
    output = cluster.run_checked("workflow", "reset", "job/parent", "--undo-migration", "--dry-run", output_limit=600)
    flags = ("--run", "child:job") if "Needs:" in output else ()
    cluster.run_checked("workflow", "reset", "job/parent", "--undo-migration", *flags)
    is_resolved = poll_until(lambda: cluster.get_status("job/child") == "OPEN" or cluster.get_events("job/parent"), 15)
    return (
        is_resolved,
        "the child starts, or the parent gets an outcome",
        "needed flags %s, child %s, the parent's events %s and tasks %s"
        % (
            list(flags),
            cluster.get_status("job/child"),
            cluster.get_events("job/parent"),
            [task["taskId"] for task in cluster.get_workflow("job/parent")["tasks"]],
        ),
    )


run_test(test_start)
