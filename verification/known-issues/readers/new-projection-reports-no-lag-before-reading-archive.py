#!/usr/bin/env python3
"""A new projection that cannot read the archive yet answers with no rows and lagMs 0.

Every workflow is archived, and its notice period has ended. CONTROL=1 keeps the default notice period.
"""

import os
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

LOGIC_SOURCE = """
record Pay(long cents) {}
@Workflow(type = "%s", version = 1, startsOn = Pay.class)
class PaymentLogic implements Logic<Pay, Pay> {
  public Pay createInitialState() { return new Pay(0); }
  public Pay applyEvent(Pay state, Pay pay, Context context) { return context.completeWorkflow(pay); }
}
"""
PROJECTION_SOURCE = """
@Projection(type = "payment", name = "totals", version = 1, ignoresStateChanges = true)
class Totals implements Projector<Pay, Long> {
  public void applyEvent(Pay pay, RecordInfo record, Rows<Long> rows) { rows.mergeRow("all", pay.cents()); }
  public Long mergeRows(Long left, Long right) { return left + right; }
}
"""


def test_lag(cluster):
    cluster.start_cluster()
    cluster.deploy_source(LOGIC_SOURCE % "payment")
    archive_directory = cluster.directory + "/archive"
    os.mkdir(archive_directory)
    cluster.call_checked(
        "/v1/retention/payment",
        {
            "closedAfterMs": 1000,
            "archiveUrl": "file://" + archive_directory,
            **({} if IS_CONTROL else {"noticePeriodMs": 1000}),
        },
        "PUT",
    )
    cluster.send_batch("payment", "Pay", {str(key): {"cents": 5} for key in range(20)})
    wait_until(
        lambda: not cluster.call_checked("/v1/workflows?type=payment")["workflows"], 30, "the expiry of every workflow"
    )
    wait_until(
        lambda: IS_CONTROL or not cluster.call_checked("/v1/changes?types=payment")["changes"],
        30,
        "the end of the notice period",
    )
    os.rename(archive_directory, archive_directory + "-unmounted")
    cluster.deploy_source(LOGIC_SOURCE % "reports" + PROJECTION_SOURCE)
    time.sleep(3)
    page = cluster.call_api("/v1/projections/totals/rows", retry_seconds=0)
    os.rename(archive_directory + "-unmounted", archive_directory)
    wait_until(
        lambda: cluster.call_api("/v1/projections/totals/rows").get("rows") == [{"key": "all", "value": 100}],
        40,
        "the total 100",
    )
    return (
        page.get("lagMs") != 0,
        "a lag or a failure while the total 100 is missing",
        "lagMs %s, rows %s, errors %s"
        % (page.get("lagMs"), page.get("rows"), [partition["error"] for partition in page.get("partitions", [])]),
    )


run_test(test_lag)
