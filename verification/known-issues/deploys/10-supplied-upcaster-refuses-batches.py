#!/usr/bin/env python3
"""After a deployed upcaster is deleted from the repository, its supplier admits only inputs that give exactly one event.

Version 2 lacks the upcaster of docs/changing-workflows.md, and the deploy reports that version 1 supplies it.
With CONTROL=1 version 2 keeps the upcaster. A correct product may refuse the deploy.
"""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from fixture import IS_CONTROL, check_equal, run_case

SOURCE = """
@Schema(version = 2) record Scanned(String location) {}
record Route(List<String> locations) {}

@Workflow(type = "route", version = %d, startsOn = Scanned.class)
class RouteLogic implements Logic<Route, Scanned> {
  %s
  public Route createInitialState() { return new Route(List.of()); }

  public Route applyEvent(Route route, Scanned scan, Context context) {
    route.locations().add(scan.location());
    return route;
  }
}
"""
UPCASTER = """
  @Schema(name = "Scanned", version = 1) record ScannedV1(List<String> locations) {}

  @Upcaster
  static List<Scanned> splitBatch(ScannedV1 batch) { return batch.locations().stream().map(Scanned::new).toList(); }
"""


def test_supplied_upcaster(cluster):
    cluster.deploy_source("first", SOURCE % (1, UPCASTER))
    exit_status, output = cluster.try_command(
        "deploy", cluster.build_release("second", SOURCE % (2, UPCASTER if IS_CONTROL else ""))
    )
    if exit_status != 0:
        check_equal("the deploy is refused", True, not IS_CONTROL)
        return
    cluster.send_signal("route/a", "Scanned", {"locations": ["Oslo"]})
    check_equal(
        "error code of a batch of two",
        None,
        cluster.try_signal("route/a", "Scanned", {"locations": ["Bergen", "Kiel"]}).get("code"),
    )
    check_equal("state", {"locations": ["Oslo", "Bergen", "Kiel"]}, cluster.get_state("route/a"))


run_case(test_supplied_upcaster)
