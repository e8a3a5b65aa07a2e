#!/usr/bin/env python3
"""A timer schedules an effect, whose result restarts the timer. `reset --to 0 --exact` while the second effect is
pending drops the timer, although the first result has restarted it with an equal event.

CONTROL=1 resets after the second result."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.nio.file.*; import java.time.*;
sealed interface Event {}
record Open() implements Event {}
@Internal record Poll() implements Event {}
@Internal record Tracked() implements Event {}
record Track(int pollCount) {}
record Shipment(int pollCount) {}
@Workflow(type = "shipment", version = 1, startsOn = Open.class)
class ShipmentLogic implements Logic<Shipment, Event> {
  public Shipment createInitialState() { return new Shipment(0); }
  public Shipment applyEvent(Shipment shipment, Event event, Context context) {
    if (event instanceof Poll) {
      context.scheduleEffect("track", new Track(shipment.pollCount()));
      return new Shipment(shipment.pollCount() + 1);
    }
    context.startTimer("poll", Duration.ofSeconds(8), new Poll());
    return shipment;
  }
}
@Effect(type = "shipment", name = "track")
class TrackHandler implements EffectHandler<Track, Tracked> {
  public Tracked runEffect(Track track, EffectContext context) throws Exception {
    if (track.pollCount() == 1) Thread.sleep(5000);
    return new Tracked();
  }
  public Tracked createFailureEvent(Track track, String message) { return new Tracked(); }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "shipment", SOURCE))
    send_checked(cluster, "shipment/a", "open", "Open")
    record_count = 5 if is_control else 4
    wait_until(lambda: len(cluster.read_records("shipment/a")) == record_count, 60, "%d records" % record_count)
    request = {"requestId": "reset", "toPosition": 0, "exact": True}
    status, response = cluster.call_api("/v1/workflows/shipment/a/reset", request)
    assert status == 200, "Expected status 200 for the reset, found %d: %s" % (status, response)
    log_message(response)
    time.sleep(20)
    workflow = query_workflow(cluster, "shipment/a")
    found = "%s, taskCount %d" % (workflow["state"], workflow["taskCount"])
    return "a pollCount above 0", found, workflow["state"]["pollCount"] > 0


run_reproduction(reproduce)
