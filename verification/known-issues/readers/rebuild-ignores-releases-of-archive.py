#!/usr/bin/env python3
"""After a release is retired, a rebuild cannot use the archived histories that need it, although the archive has that release.

One workflow completed partway through a batch that an upcaster splits. Another was cancelled while parked.
The script removes the retired JAR from the data directory, as a node does after 24 hours. CONTROL=1 retires nothing.
"""

import glob
import hashlib
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
sealed interface Event {}
@Schema(version = 2) record Scanned(String location) implements Event {}
@Schema(name = "Scanned", version = 1) record ScannedV1(List<String> locations) {}
@Internal record Overdue() implements Event {}
record Shipment(long scanCount) {}
@Workflow(type = "%(type)s", version = %(version)d, startsOn = Scanned.class)
class ShipmentLogic implements Logic<Shipment, Event> {
  @Upcaster static List<Scanned> splitBatch(ScannedV1 batch) { return batch.locations().stream().map(Scanned::new).toList(); }
  public Shipment createInitialState() { return new Shipment(0); }
  public Shipment applyEvent(Shipment shipment, Event event, Context context) {
    if (!(event instanceof Scanned scan)) { throw new IllegalStateException("Expected a scan, found Overdue"); }
    if (scan.location().equals("customs")) { context.startTimer("overdue", Duration.ofMillis(1), new Overdue()); }
    Shipment next = new Shipment(shipment.scanCount() + 1);
    return scan.location().equals("destination") ? context.completeWorkflow(next) : next;
  }
}
@Projection(type = "%(type)s", name = "%(type)s-scans", version = 1)
class Scans implements Projector<Scanned, Long> {
  public void applyEvent(Scanned scan, RecordInfo record, Rows<Long> rows) { rows.mergeRow("all", 1L); }
  public void applyReset(StateReset reset, RecordInfo record, Rows<Long> rows) {}
  public void applyCancellation(String reason, Optional<JsonValue> state, RecordInfo record, Rows<Long> rows) {
    rows.mergeRow("all", -state.map(json -> json.getField("scanCount").asLong()).orElse(0L));
  }
  public Long mergeRows(Long left, Long right) { return left + right; }
}
"""


def run_case(cluster, stream_type, close_workflow):
    """Archives a workflow, retires the release of its version, and returns the failure of a rebuild or None."""
    stream_id, rows_path = stream_type + "/1", "/v1/projections/%s-scans/rows" % stream_type
    jar_path = cluster.build_jar(SOURCE % {"type": stream_type, "version": 1})
    with open(jar_path, "rb") as file:
        release = hashlib.sha256(file.read()).hexdigest()
    cluster.run_checked("deploy", jar_path)
    cluster.call_checked(
        "/v1/retention/" + stream_type,
        {"closedAfterMs": 1000, "archiveUrl": "file://%s/archive" % cluster.directory},
        "PUT",
    )
    close_workflow(stream_id)
    wait_until(
        lambda: cluster.call_api("/v1/streams/" + stream_id).get("code") == "STREAM_DELETED",
        30,
        "the expiry of " + stream_id,
    )
    cluster.deploy_source(SOURCE % {"type": stream_type, "version": 2})
    if not IS_CONTROL and cluster.run_command("release", "retire", release)[0] == 0:
        cluster.kill_node(0)
        os.remove(*glob.glob("%s/node0/releases/%s*" % (cluster.directory, release)))
        cluster.start_node(0)
    expected_rows = cluster.call_checked(rows_path)["rows"]
    cluster.run_checked("replay", stream_id, "--archived")
    exit_status, output = cluster.run_command("projection", "rebuild", stream_type + "-scans", timeout_seconds=40)
    if exit_status != 0:
        return output.splitlines()[-1]
    rows = cluster.call_checked(rows_path)["rows"]
    return None if rows == expected_rows else "the rows changed from %s to %s" % (expected_rows, rows)


def test_rebuild(cluster):
    def cancel_parked_workflow(stream_id):
        cluster.send_signal(stream_id, "Scanned", locations=["port", "customs"])
        wait_until(
            lambda: cluster.call_api("/v1/workflows/" + stream_id).get("status") == "PARKED", 30, "a parked workflow"
        )
        cluster.call_checked("/v1/workflows/%s/cancel" % stream_id, {"requestId": create_id()})

    def complete_within_batch(stream_id):
        cluster.send_signal(stream_id, "Scanned", locations=["port", "destination", "destination"])

    cluster.start_cluster()
    os.mkdir(cluster.directory + "/archive")
    failures = {
        "cancelled while parked": run_case(cluster, "shipment", cancel_parked_workflow),
        "completed within a batch": run_case(cluster, "parcel", complete_within_batch),
    }
    return not any(failures.values()), "two rebuilds with unchanged rows", failures


run_test(test_rebuild)
