#!/usr/bin/env python3
"""After the plain rollback of a finalized takeover, a step must wait for at most 2 s (P6, B15).

A route has 20,000 immutable stops, and each step sorts them, which takes a few milliseconds. The script sends steps until the
next one would end an interval of the previous release's background replay. CONTROL=1 restarts the node instead of the rollback.
"""

# Intermittent: it depends on the speed of the machine.
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *

SOURCE = """
sealed interface Event {}
record Load(int count) implements Event {}
record Move(int x) implements Event {}
record Stop(int id, int x) {}
record Route(List<Stop> stops, int nextId) {}
record View(int nextId) {}
@Workflow(type = "route", version = 1, startsOn = Load.class)
class RouteLogic implements Logic<Route, Event> {
  public Route applyEvent(Route route, Event event, Context context) {
    if (event instanceof Load load) {
      return new Route(IntStream.range(0, load.count()).mapToObj(id -> new Stop(id, id * 7919 % 100003)).toList(), INITIAL_ID);
    }
    int x = ((Move) event).x();
    List<Stop> nearest = route.stops().stream().sorted(Comparator.comparingInt(stop -> Math.abs(stop.x() - x))).toList();
    return new Route(route.stops(), nearest.get(0).id());
  }
  public Object createView(Route route) { return new View(route.nextId()); }
}
"""
STEP_COUNT = 2000


def measure_step(cluster, x):
    start_time = time.monotonic()
    cluster.send_checked("route/a", "Move", {"x": x})
    return time.monotonic() - start_time


def test_rollback_wait(installation, directory):
    jars = build_jars(
        installation,
        directory,
        {"a": SOURCE.replace("INITIAL_ID", "0"), "b": SOURCE.replace("INITIAL_ID", "load.count() * 0")},
    )
    cluster = Cluster(installation, directory + "/cluster", worker_heap="1g")
    del cluster.environment["PINLOG_WORKER_JAVA_OPTIONS"]
    cluster.create_cluster()
    cluster.run_checked("deploy", jars["a"])
    cluster.send_checked("route/a", "Load", {"count": 20000})
    cluster.run_checked("deploy", jars["b"], "--takeover")
    cluster.run_checked("finalize", "route")
    durations = sorted(measure_step(cluster, index * 37) for index in range(STEP_COUNT))
    log_message("median step: %.1f ms" % (1000 * durations[STEP_COUNT // 2]))
    time.sleep(10)
    if IS_CONTROL:
        cluster.restart_nodes()
    else:
        threading.Thread(target=cluster.call_checked, args=["/v1/applications/route/rollback", {}], daemon=True).start()
    deadline, durations = time.monotonic() + 3, []
    while time.monotonic() < deadline:
        durations.append(measure_step(cluster, 5))
        time.sleep(0.1)
    return max(durations) <= 2, "every step within 2 s", "the slowest took %.1f s" % max(durations)


run_case(test_rollback_wait)
