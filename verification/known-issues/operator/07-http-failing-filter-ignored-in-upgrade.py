#!/usr/bin/env python3
"""During a rolling upgrade, `GET /v1/workflows?failing` on a new node lists workflows that have no task at all.

Usage: SCRIPT INSTALLATION PREVIOUS_INSTALLATION (the unpacked release 0.1.0, also as an environment variable).
One of three nodes runs the new build. CONTROL=1 upgrades all of them.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Add(long amount) {}
@Workflow(type = "counter", version = 1, startsOn = Add.class)
class CounterLogic implements Logic<Long, Add> {
  public Long createInitialState() { return 0L; }
  public Long applyEvent(Long total, Add add, Context context) { return total + add.amount(); }
}
"""


def run_test(installation, directory):
    previous = get_previous_installation()
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT).create_cluster(4, previous)
    cluster.run_checked("deploy", build_jar(previous, directory, "v1", SOURCE), installation=previous)
    for index in range(30):
        cluster.call_checked(
            "/v1/workflows/counter/%d/signals" % index,
            {"requestId": "r1", "type": "Add", "schemaVersion": 1, "data": {"amount": 1}},
        )
    for index in range(3 if IS_CONTROL else 1):
        cluster.replace_build(index, installation)
    cluster.run_command("workflow", "list", "--failing")
    heads, query = [], ""
    while True:
        status, page = send_request(cluster.ports[0], "/v1/workflows?failing" + query)
        if page.get("code") == "CONFLICT":
            return "a refusal or no workflow", "a refusal or no workflow"
        elif status != 200:
            raise RuntimeError("Expected status 200 or CONFLICT, found %s" % page)
        heads += page["workflows"]
        if not page["cursor"]:
            return "0 failing workflows", "%d failing workflows" % len(heads)
        query = "&cursor=" + urllib.parse.quote(page["cursor"])


run_case(run_test)
