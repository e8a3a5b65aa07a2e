#!/usr/bin/env python3
"""The release of a takeover keeps a copy of each document, so its state exceeds the size limit. The signal fails,
although the previous release can apply it, and the takeover is not reverted.

CONTROL=1 throws in that step instead, which reverts the takeover.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
record Attach(int length) {}
record Dossier(long length, String cachedText) {}
record Summary(long length) {}
@Workflow(type = "claim", version = 1, startsOn = Attach.class)
class DossierLogic implements Logic<Dossier, Attach> {
  public Dossier createInitialState() { return new Dossier(0, ""); }
  public Dossier applyEvent(Dossier dossier, Attach attach, Context context) {
    String cachedText = "";
    %s
    return new Dossier(dossier.length() + attach.length(), cachedText);
  }
  public Object createView(Dossier dossier) { return new Summary(dossier.length()); }
}"""
OVERSIZED_STATE = 'cachedText = "x".repeat(attach.length());'
EXCEPTION = 'if (attach.length() > 1) throw new IllegalStateException("Expected a length of 1");'


def reproduce():
    cluster = Cluster(worker_heap="512m").start_cluster(1)
    cluster.run_checked("deploy", build_jar("first", SOURCE % ""))
    cluster.send_signal("claim/a", "Attach", length=1)
    faulty_jar = build_jar("faulty", SOURCE % (EXCEPTION if IS_CONTROL else OVERSIZED_STATE))
    cluster.run_checked("deploy", faulty_jar, "--takeover")
    body = {"requestId": "large", "type": "Attach", "schemaVersion": 1, "data": {"length": 20_000_000}}
    path = "/v1/workflows/claim/a/signals"
    poll_until(lambda: cluster.call_api(path, body)[0] == 200, 20, 2)
    status, response = cluster.call_api(path, body)
    return status == 200, "a reverted takeover, and status 200", "status %d %s" % (status, response.get("message", ""))


run_reproduction(reproduce)
