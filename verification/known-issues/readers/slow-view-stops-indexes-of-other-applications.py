#!/usr/bin/env python3
"""A view that loops for eight workflows of one application stops the indexes of every other application.

CONTROL=1 makes the view throw instead.
"""

# Intermittent: it depends on the speed of the machine.
import os
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Add(long cents) {}
record Total(long cents) {}
@Workflow(type = "%s", version = 1, startsOn = Add.class)
class TotalLogic implements Logic<Total, Add> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Add add, Context context) { return new Total(total.cents() + add.cents()); }
  public Object createView(Total total) { %s }
}
"""
LOOPING_VIEW = "long cents = total.cents(); while (cents != 0) { cents /= cents < 0 ? 1 : 10; } return total;"
THROWING_VIEW = "if (total.cents() < 0) { throw new IllegalStateException(); } return total;"


def test_search(cluster):
    cluster.start_cluster(1, 1)
    cluster.run_checked("cluster", "configure", "--rebalancing", "false")
    cluster.deploy_source(SOURCE % ("refund", THROWING_VIEW if IS_CONTROL else LOOPING_VIEW))
    cluster.deploy_source(SOURCE % ("order", "return total;"))
    for stream_type in ("refund", "order"):
        cluster.create_index(stream_type, "by-cents", ["cents"])
    cluster.send_batch("refund", "Add", {str(index): {"cents": -1} for index in range(8)})
    time.sleep(1)
    cluster.send_signal("order/1", "Add", cents=7)
    start_time = time.monotonic()
    page = cluster.call_api(
        "/v1/workflows" + encode_query(type="order", where="cents = 7", count="true", consistent="true"),
        retry_seconds=0,
    )
    duration_seconds = time.monotonic() - start_time
    return (
        page.get("count") == 1 and duration_seconds < 10,
        "the count 1 within 10 s",
        "after %.1f s: %s" % (duration_seconds, page),
    )


run_test(test_search)
