#!/usr/bin/env python3
"""If the archive is unreachable for a moment during a rebuild, a deleted workflow returns to the rows, as an open one.

The projection declares forgetsDeletedStreams. It gets the first records of an archived history, but never its deletion.
The projector is slow only to widen the interval. CONTROL=1 omits the outage.
"""

import os
import sys
import threading
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Scan(String customer, boolean isLast) {}
record Shipment(long scanCount) {}
record Summary(String customer, String status, long checksum) {}
@Workflow(type = "shipment", version = 1, startsOn = Scan.class)
class ShipmentLogic implements Logic<Shipment, Scan> {
  public Shipment createInitialState() { return new Shipment(0); }
  public Shipment applyEvent(Shipment shipment, Scan scan, Context context) {
    Shipment next = new Shipment(shipment.scanCount() + 1);
    return scan.isLast() ? context.completeWorkflow(next) : next;
  }
}
@Projection(type = "shipment", name = "shipments", version = 1, ignoresStateChanges = true, forgetsDeletedStreams = true)
class Shipments implements Projector<Scan, Summary> {
  public void applyEvent(Scan scan, RecordInfo record, Rows<Summary> rows) {
    long checksum = record.position();
    for (int round = 0; round < 300_000; round++) { checksum = checksum * 31 + round; }
    rows.putRow(record.streamId(), new Summary(scan.customer(), scan.isLast() ? "DELIVERED" : "IN_TRANSIT", checksum));
  }
  public void applyDeletion(Deletion deletion, RecordInfo record, Rows<Summary> rows) { rows.deleteRow(record.streamId()); }
  public Summary mergeRows(Summary left, Summary right) { return left; }
}
"""
STREAM_COUNT = 100
RECORD_COUNT = 50
ATTEMPT_COUNT = 3


def test_rebuild(cluster):
    cluster.start_cluster(1, 1)
    cluster.run_checked("cluster", "configure", "--rebalancing", "false")
    cluster.deploy_source(SOURCE)
    archive_directory = cluster.directory + "/archive"
    os.mkdir(archive_directory)
    cluster.call_checked(
        "/v1/retention/shipment", {"closedAfterMs": 1000, "archiveUrl": "file://" + archive_directory}, "PUT"
    )
    for position in range(RECORD_COUNT):
        cluster.send_batch(
            "shipment",
            "Scan",
            {str(key): {"customer": "Acme", "isLast": position == RECORD_COUNT - 1} for key in range(STREAM_COUNT)},
        )

    def read_rows():
        return wait_until(
            lambda: (page := cluster.call_checked("/v1/projections/shipments/rows"))["lagMs"] == 0 and page,
            60,
            "no lag",
        )["rows"]

    def is_rebuilding():
        return cluster.call_checked("/v1/projections/shipments")["partitions"][0]["rebuilding"]

    wait_until(
        lambda: not cluster.call_checked("/v1/workflows?type=shipment")["workflows"] and not read_rows(),
        90,
        "the expiry of every workflow",
    )
    for attempt in range(ATTEMPT_COUNT):
        command = threading.Thread(target=cluster.run_command, args=("projection", "rebuild", "shipments"))
        command.start()
        wait_until(is_rebuilding, 30, "a pending build")
        if not IS_CONTROL:
            time.sleep(0.5 + 0.3 * attempt)
            os.rename(archive_directory, archive_directory + "-unmounted")
            time.sleep(3)
            os.rename(archive_directory + "-unmounted", archive_directory)
        command.join()
        if rows := read_rows():
            return (
                False,
                "no row, because every workflow is deleted",
                "%s; that workflow gives %s" % (rows, cluster.call_api("/v1/workflows/" + rows[0]["key"]).get("code")),
            )
    return True, "no row, because every workflow is deleted", "no row after %d rebuilds" % ATTEMPT_COUNT


run_test(test_rebuild)
