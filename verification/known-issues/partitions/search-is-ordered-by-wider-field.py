#!/usr/bin/env python3
"""A search has a condition that 10 workflows meet, and one that 60 meet. Its matches must be ordered by the first one's field.

Neither condition has a match in the first partition, as is usual with many partitions. CONTROL=1 has one partition.
"""

import os
import sys
import urllib.parse

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *

SOURCE = """
record Shipped(int cents, int weight) {}
record Shipment(int cents, int weight) {}
@Workflow(type = "shipment", version = 1, startsOn = Shipped.class)
class ShipmentLogic implements Logic<Shipment, Shipped> {
  public Shipment applyEvent(Shipment state, Shipped event, Context context) { return new Shipment(event.cents(), event.weight()); }
}"""


def test_order(installation, directory):
    cluster = Cluster(installation, directory).create_cluster(1 if IS_CONTROL else 64)
    cluster.deploy_source("shipment", SOURCE)
    cluster.call_checked("/v1/indexes/shipment/by-size", {"fields": ["cents", "weight"]}, "PUT")
    cluster.send_signals(
        "shipment",
        [
            dict(create_signal("start", "Shipped", {"cents": index, "weight": 2000 - index}), key="s%04d" % index)
            for index in range(2000)
        ],
    )
    wait_until(lambda: cluster.call_api("/v1/indexes")["indexes"][0]["built"], 60, "a built index")
    failures = []
    first_indexes = range(100, 1900, 100)
    for first in first_indexes:
        narrow, wide = (
            "cents >= %d AND cents < %d" % (first, first + 10),
            "weight <= %d AND weight > %d" % (2000 - first, 2000 - first - 60),
        )
        for where in (narrow + " AND " + wide, wide + " AND " + narrow):
            page = cluster.call_checked("/v1/workflows?type=shipment&consistent&where=" + urllib.parse.quote(where))
            indexes = [int(head["streamId"][-4:]) for head in page["workflows"]]
            if indexes != list(range(first, first + 10)):
                failures.append((where, indexes))
    return (
        not failures,
        "the matches of each search ascend by cents",
        "%d of %d searches have another order %s" % (len(failures), 2 * len(first_indexes), failures[:1]),
    )


run_case(test_order)
