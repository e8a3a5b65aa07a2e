#!/usr/bin/env python3
"""A group's poll with upcast and a limit of 10,000 never returns a record if converting one page takes over 2 s, and reports no error.
CONTROL=1 uses a limit of 100."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

# The upcaster takes about a millisecond.
SOURCE = """
record Scanned(long code) {}
record Label(long code) {}
@Workflow(type = "shipment", version = 1, startsOn = Scanned.class)
class ShipmentLogic implements Logic<Scanned, Scanned> {
  @Upcaster static Scanned parseLabel(Label label) {
    long code = label.code();
    for (int index = 0; index < 150000; index++) code = code * code % 1000003 + 1;
    return new Scanned(code);
  }
  public Scanned createInitialState() { return new Scanned(0); }
  public Scanned applyEvent(Scanned state, Scanned event, Context context) { return event; }
}
"""


def test_poll(cluster):
    cluster.start_cluster(1, 1)
    cluster.deploy_source(SOURCE)
    cluster.send_batch("shipment", "Label", {str(key): {"code": key} for key in range(4000)})
    cluster.call_checked("/v1/consumer-groups/billing", {"types": ["shipment"]}, "PUT")
    start_time = time.monotonic()
    page = cluster.call_checked("/v1/changes?upcast&waitMs=30000")
    log_message("A cursor returns %d records in %.1f s" % (len(page["changes"]), time.monotonic() - start_time))
    counts = []
    while len(counts) < 3 and not any(counts):
        counts.append(
            len(
                cluster.call_checked(
                    "/v1/consumer-groups/billing/poll",
                    {"limit": 100 if IS_CONTROL else 10000, "waitMs": 15000, "upcast": True},
                )["changes"]
            )
        )
    return (
        any(counts),
        "a batch with records",
        "batches of %s records; %s" % (counts, cluster.call_checked("/v1/consumer-groups/billing")),
    )


run_test(test_poll)
