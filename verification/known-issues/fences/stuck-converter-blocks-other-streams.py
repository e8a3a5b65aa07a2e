#!/usr/bin/env python3
"""Four reads of one record on which an upcaster's regular expression backtracks stop the upcast reads of all streams.

The failure lasts after the readers have left and that stream has been deleted. CONTROL=1 sends one such read.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from cluster import *
from concurrent.futures import ThreadPoolExecutor

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
%s
record Claim(int count) {}
@Workflow(type = "claim", version = %d, startsOn = Open.class)
class ClaimLogic implements Logic<Claim, Open> {
  public Claim createInitialState() { return new Claim(0); }
  public Claim applyEvent(Claim claim, Open open, Context context) { return new Claim(claim.count() + 1); }
  %s
}"""
OLD_EVENTS = "record Open(String note) {}"
NEW_EVENTS = """
@Schema(name = "Open", version = 1) record OldOpen(String note) {}
@Schema(name = "Open", version = 2) record Open(String note, boolean urgent) {}"""
UPCASTER = (
    '@Upcaster static Open upcastOpen(OldOpen old) { return new Open(old.note(), old.note().matches("(.*,){20}!")); }'
)


def reproduce():
    cluster = Cluster().start_cluster(1)
    cluster.run_checked("deploy", build_jar("first", SOURCE % (OLD_EVENTS, 1, "")))
    cluster.send_signal("claim/plain", "Open", note="a")
    cluster.send_signal("claim/backtracking", "Open", note="a," * 80)
    cluster.run_checked("deploy", build_jar("second", SOURCE % (NEW_EVENTS, 2, UPCASTER)))
    cluster.call_checked("/v1/streams/claim/plain?upcast")
    read_count = 1 if IS_CONTROL else max(4, len(os.sched_getaffinity(0)))
    with ThreadPoolExecutor(read_count) as pool:
        for _ in range(read_count):
            pool.submit(send_request, cluster.ports[0], "/v1/streams/claim/backtracking?upcast", timeout_seconds=10)
    cluster.call_checked("/v1/workflows/claim/backtracking/cancel", {"requestId": "cancel"})
    log_message(cluster.delete_workflow("claim/backtracking"))
    status, response = cluster.call_api("/v1/streams/claim/plain?upcast")
    return status == 200, "status 200 for claim/plain within 60 s", "status %d: %.300s" % (status, response)


run_reproduction(reproduce)
