#!/usr/bin/env python3
"""A timer's step must not have a context.getTime() before the Instant given to startTimer. CONTROL=1 uses whole milliseconds."""

import datetime
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *
from kit import TestKit

SOURCE = """
sealed interface Event {} record Quoted(Instant validUntil) implements Event {} @Internal record TimedOut() implements Event {}
record Quote(Instant validUntil, String status) {}
@Workflow(type = "quote", version = 1, startsOn = Quoted.class)
class QuoteLogic implements Logic<Quote, Event> {
  public Quote applyEvent(Quote quote, Event event, Context context) {
    if (event instanceof Quoted quoted) {
      context.startTimer("expiry", quoted.validUntil(), new TimedOut());
      return new Quote(quoted.validUntil(), "VALID");
    }
    return context.completeWorkflow(new Quote(quote.validUntil(), context.getTime().isBefore(quote.validUntil()) ? "EARLY" : "EXPIRED"));
  }
}
"""
MICROSECONDS = 0 if IS_CONTROL else 900


def test_timers(installation, directory):
    jar_path = build_jar(installation, directory, "quote", SOURCE)
    kit = TestKit(installation)
    kit.run_command("open", jar_path)
    kit.run_command("signal", "quote/a", "Quoted", "1", {"validUntil": "2030-01-01T00:00:01.000%03dZ" % MICROSECONDS})
    kit.run_command("run", "5000")
    kit_status = kit.run_command("query", "quote/a")["value"]["state"]["status"]
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    cluster.run_checked("deploy", jar_path)
    start = datetime.datetime.now(datetime.timezone.utc).replace(microsecond=MICROSECONDS) + datetime.timedelta(
        seconds=8
    )
    for index in range(300):
        cluster.send_checked(
            "quote/%d" % index,
            "quote",
            "Quoted",
            {"validUntil": (start + datetime.timedelta(milliseconds=37 * index)).isoformat().replace("+00:00", "Z")},
        )
    time.sleep(15)
    statuses = [
        wait_until(
            lambda: cluster.call_api("/v1/workflows/quote/%d/result?waitMs=1000" % index).get("state"), 40, "a result"
        )["status"]
        for index in range(300)
    ]
    early_count = statuses.count("EARLY")
    return (
        kit_status == "EXPIRED" and early_count == 0,
        "no early step",
        "test kit: %s; cluster: %d of 300 steps are early" % (kit_status, early_count),
    )


run_case(test_timers)
