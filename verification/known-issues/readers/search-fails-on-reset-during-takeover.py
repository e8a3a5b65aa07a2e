#!/usr/bin/env python3
"""Until a takeover is finalized, a reset can fail the row of a healthy workflow, so searches get CONFLICT.

CONTROL=1 finalizes the takeover first.
"""

# Intermittent: it is a race.
import collections
import os
import random
import sys
import threading
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Add(long cents) {}
record Claim(long cents) {}
@Workflow(type = "claim", version = 1, startsOn = Add.class)
class ClaimLogic implements Logic<Claim, Add> {
  public Claim createInitialState() { return new Claim(0); }
  public Claim applyEvent(Claim claim, Add add, Context context) { return new Claim(%s); }
}
"""
KEYS = [str(index) for index in range(100)]
THREAD_COUNT = 4
DURATION_SECONDS = 40


def test_search(cluster):
    cluster.start_cluster()
    cluster.deploy_source(SOURCE % "claim.cents() + add.cents()")
    cluster.create_index("claim", "by-cents", ["cents"])
    cluster.send_batch("claim", "Add", {key: {"cents": 1} for key in KEYS})
    cluster.deploy_source(SOURCE % "add.cents() + claim.cents()", "--takeover")
    if IS_CONTROL:
        cluster.run_checked("finalize", "claim")
    counts = collections.Counter()

    def reset_workflows(keys):
        while True:
            stream_id = "claim/" + random.choice(keys)
            cluster.send_signal(stream_id, "Add", cents=1)
            cluster.call_checked(
                "/v1/workflows/%s/reset" % stream_id, {"requestId": create_id(), "toPosition": 0, "exact": True}
            )
            counts["resets"] += 1

    for index in range(THREAD_COUNT):
        threading.Thread(target=reset_workflows, args=(KEYS[index::THREAD_COUNT],), daemon=True).start()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        page = cluster.call_api(
            "/v1/workflows" + encode_query(type="claim", where="cents > 0", count="true", consistent="true")
        )
        counts["searches"] += 1
        if page.get("count") != len(KEYS):
            return False, "the count %d from every search" % len(KEYS), "after %s: %s" % (dict(counts), page)
    return True, "the count %d from every search" % len(KEYS), dict(counts)


run_test(test_search)
