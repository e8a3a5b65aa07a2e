#!/usr/bin/env python3
"""Reads of one record on which an upcaster's regular expression backtracks hold all page permits of the worker. After
their callers have disconnected, the upcast read of another application still times out.

CONTROL=1 sends four such reads instead of 32."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../leads/lib"))
from fixture import *
from concurrent.futures import ThreadPoolExecutor

SOURCE = """
%s
record Claim(int count) {}
@Workflow(type = "%s", version = %d, startsOn = Open.class)
class ClaimLogic implements Logic<Claim, Open> {
  public Claim applyEvent(Claim claim, Open open, Context context) { return new Claim(1); }
  %s
}"""
OLD_EVENTS = "record Open(String note) {}"
NEW_EVENTS = """
@Schema(name = "Open", version = 1) record OldOpen(String note) {}
@Schema(name = "Open", version = 2) record Open(String note, boolean urgent) {}"""
UPCASTER = (
    '@Upcaster static Open upcastOpen(OldOpen old) { return new Open(old.note(), old.note().matches("(.*,){20}!")); }'
)


def run_test(installation, directory):
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    for name, parameters in (
        ("other", (OLD_EVENTS, "order", 1, "")),
        ("first", (OLD_EVENTS, "claim", 1, "")),
    ):
        cluster.run_checked("deploy", build_jar(installation, directory, name, SOURCE % parameters))
    cluster.send_checked("order/a", "open", "Open", {"note": "a"})
    cluster.send_checked("claim/backtracking", "open", "Open", {"note": "a," * 80})
    source = SOURCE % (NEW_EVENTS, "claim", 2, UPCASTER)
    cluster.run_checked("deploy", build_jar(installation, directory, "second", source))
    cluster.call_checked("/v1/streams/order/a?upcast")
    read_count = 4 if IS_CONTROL else 32
    with ThreadPoolExecutor(read_count) as pool:
        for _ in range(read_count):
            pool.submit(send_request, BASE_PORT, "/v1/streams/claim/backtracking?upcast", timeout_seconds=3)
    status, response = send_request(BASE_PORT, "/v1/streams/order/a?upcast")
    return status == 200, "status 200 for order/a", "status %d: %.200s" % (status, response)


run_case(run_test)
