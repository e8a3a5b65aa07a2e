#!/usr/bin/env python3
"""Acknowledged events never reach a projection, or a subscriber, if their workflow is deleted first.

MODE=projection (fixed): 20 workflows are deleted on request while the projection waits for a fixed projector.
MODE=subscription (default): a subscriber with a cursor pauses while a policy expires the workflows.
CONTROL=1 lets the reader catch up before each deletion. A refused deletion, or a refused subscription, is accepted.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *

MODE = os.environ.get("MODE", "subscription")


def reproduce():
    failing = (TOTALS % 1).replace(
        "if (event instanceof Credit",
        'if (event instanceof Open) throw new IllegalStateException("A bug"); if (event instanceof Credit',
    )
    cluster = start_application(CLASSES=failing if MODE == "projection" else "")
    stream_ids = ["wallet/%d" % index for index in range(20)]
    if MODE == "projection":
        fixed = build_release("fixed", CLASSES=TOTALS % 1)
        for stream_id in stream_ids:
            close_new_wallet(cluster, stream_id)
        if IS_CONTROL:
            cluster.run_checked("deploy", fixed)
            cluster.read_rows("totals")
        for stream_id in stream_ids:
            cluster.call_api("/v1/workflows/" + stream_id, method="DELETE", timeout_seconds=1)
        cluster.run_checked("deploy", fixed)
        total = cluster.read_rows("totals").get("all", {"cents": 0})["cents"]
        return total == 2000, "a total of 2000 from 20 acknowledged credits", "%d, with lag 0 and no error" % total

    changes, cursors = [], [cluster.call_checked("/v1/changes?types=wallet")["cursor"]]

    def read_changes():
        while True:
            status, page = cluster.call_api("/v1/changes?types=wallet&cursor=" + cursors[-1])
            if status != 200:
                return page
            changes.extend(page["changes"])
            cursors.append(page["cursor"])
            if page["caughtUp"]:
                return None

    for stream_id in stream_ids:
        close_new_wallet(cluster, stream_id)
    if IS_CONTROL:
        read_changes()
    cluster.run_checked(
        "retention", "set", "wallet", "--closed-after", "1s", "--archive", "file://" + create_directory("archive")
    )
    poll_until(lambda: all(cluster.is_deleted(stream_id) for stream_id in stream_ids), 30)
    error = read_changes()
    credit_count = sum(change["type"] == "Credit" for change in changes)
    return (
        credit_count == 20 or error is not None,
        "20 Credit records, or an error",
        "%d Credit records, %d DELETED records, error %s"
        % (credit_count, sum(change["kind"] == "DELETED" for change in changes), error),
    )


run_reproduction(reproduce)
