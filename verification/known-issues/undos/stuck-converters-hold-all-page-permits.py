#!/usr/bin/env python3
"""An upcaster's regular expression backtracks on four records in each of two generations. The eight stuck calls keep
all page permits of the worker, so the upcast read of another application times out.

CONTROL=1 omits the second generation."""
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
    for index in range(4):
        cluster.send_checked("claim/%d" % index, "open", "Open", {"note": "a," * 80})
    cluster.call_checked("/v1/streams/order/a?upcast")
    for version in (2,) if IS_CONTROL else (2, 3):
        source = SOURCE % (NEW_EVENTS, "claim", version, UPCASTER)
        cluster.run_checked("deploy", build_jar(installation, directory, "version%d" % version, source))
        with ThreadPoolExecutor(4) as pool:
            for index in range(4):
                pool.submit(send_request, BASE_PORT, "/v1/streams/claim/%d?upcast" % index, timeout_seconds=3)
    status, response = send_request(BASE_PORT, "/v1/streams/order/a?upcast")
    return status == 200, "status 200 for order/a", "status %d: %.200s" % (status, response)


run_case(run_test)
