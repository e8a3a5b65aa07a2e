#!/usr/bin/env python3
"""Nodes that all restart at once with another default language skip the replay check, become ready, and park workflows.

A class in deterministic-classes calls toUpperCase(), and the workers restart in Turkish. With CONTROL=1 only one node
restarts that way; it stays unready, and no workflow parks.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Rename(String title) {}
record Renamed(String title) {}
record Document(String title) {}
class Titles { static String normalizeTitle(String title) { return title.toUpperCase(); } }
@Workflow(type = "document", version = 1, startsOn = Rename.class)
class DocumentLogic implements Logic<Document, Rename> {
  public Document applyEvent(Document document, Rename rename, Context context) {
    context.emitEvent(new Renamed(Titles.normalizeTitle(rename.title())));
    return new Document(rename.title());
  }
}"""
STREAM_IDS = ["document/%d" % index for index in range(8)]


def run_test(installation, directory):
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT).create_cluster(1)
    cluster.run_checked(
        "deploy",
        build_jar(installation, directory, "document", SOURCE, {"META-INF/pinlog/deterministic-classes": "Titles\n"}),
    )
    for stream_id in STREAM_IDS:
        # The state is too large for a snapshot in the head.
        cluster.send_checked(stream_id, "r1", "Rename", {"title": "invoice " * 50})
    cluster.environment["PINLOG_WORKER_JAVA_OPTIONS"] += " -Duser.language=tr"
    if IS_CONTROL:
        cluster.stop_node(2)
        cluster.start_node(2)
    else:
        cluster.stop_nodes()
        cluster.start_nodes()
    is_ready = bool(poll_until(lambda: send_request(cluster.ports[2], "/health/ready")[0] == 200, 100))
    with open(cluster.directory + "/node2.log") as log_file:
        log_message("The node's log names a mismatch:", "DIGEST_MISMATCH" in log_file.read())
    parked_count = (
        sum(
            cluster.call_api("/v1/workflows/" + stream_id, timeout_seconds=2).get("status") == "PARKED"
            for stream_id in STREAM_IDS
        )
        if is_ready or IS_CONTROL
        else 0
    )
    template = "the restarted node is ready: %s; %d of 8 workflows are parked"
    return not is_ready and not parked_count, template % (False, 0), template % (is_ready, parked_count)


run_case(run_test)
