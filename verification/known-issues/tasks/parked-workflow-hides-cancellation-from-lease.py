#!/usr/bin/env python3
"""While a workflow is parked, a heartbeat denies its accepted cancellation request, and fail promises a retry.

CONTROL=1 does not park the workflow.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def test_heartbeat(cluster):
    cluster.start_cluster()
    cluster.deploy_source(read_source("Job"))
    cluster.send_signal("job/a", "RunEffect", name="refund", count=1)
    lease = {"leaseToken": cluster.poll_effects("job/refund", 20_000)[0]["leaseToken"]}
    cluster.run_checked("workflow", "request-cancel", "job/a")
    if not IS_CONTROL:
        cluster.send_signal("job/a", "StartTimer", name="fault", delayMs=1)
        wait_until(lambda: cluster.get_status("job/a") == "PARKED", 20, "a parked workflow")
    is_cancellation_reported = cluster.call_checked("/v1/effects/job/refund/heartbeat", lease)["cancelRequested"]
    will_retry = cluster.call_checked(
        "/v1/effects/job/refund/fail", {**lease, "message": "stopped", "retryAfterMs": 10}
    )["willRetry"]
    if not IS_CONTROL:
        cluster.run_checked("workflow", "cancel-task", "job/a", "timer:fault")
    events = poll_until(lambda: cluster.get_events("job/a"), 15)
    return (
        is_cancellation_reported and not will_retry,
        "cancelRequested true, and willRetry false",
        "cancelRequested %s, willRetry %s, and then the events %s" % (is_cancellation_reported, will_retry, events),
    )


run_test(test_heartbeat)
