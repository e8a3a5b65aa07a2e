#!/usr/bin/env python3
"""During the rolling upgrade, a sender on 0.3.0 records a final refusal that its receiver on 0.4.0 has not stored.

Workflows of one application send a signal that another application cannot decode. Each must stay pending, or be listed as refused.
CONTROL=1 upgrades no node.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SENDER_SOURCE = """
record Send(String receiver) {}
record Credit(long cents, String currency) {}
record State() {}
@Workflow(type = "sender", version = 1, startsOn = Send.class)
class Sender implements Logic<State, Send> {
  public State createInitialState() { return new State(); }
  public State applyEvent(State state, Send send, Context context) { context.sendSignal(send.receiver(), new Credit(100, "EUR")); return state; }
}"""
RECEIVER_SOURCE = """
record Credit(long cents) {}
record State(long cents) {}
@Workflow(type = "receiver", version = 1, startsOn = Credit.class)
class Receiver implements Logic<State, Credit> {
  public State createInitialState() { return new State(0); }
  public State applyEvent(State state, Credit credit, Context context) { return new State(state.cents() + credit.cents()); }
}"""
SENDER_COUNT = 60


def test_refusals(cluster):
    cluster.start_cluster(3, 8, get_previous_installation())
    for source in (RECEIVER_SOURCE, SENDER_SOURCE):
        cluster.deploy_source(source)
    if not IS_CONTROL:
        cluster.replace_build(0, cluster.installation)
        wait_until(
            lambda: any(group_id and index == 0 for group_id, index in cluster.list_leaders().items()),
            120,
            "a partition that the upgraded node leads",
        )
    for index in range(SENDER_COUNT):
        cluster.send_signal("sender/%d" % index, "Send", receiver="receiver/%d" % index)
    time.sleep(5)
    refused_ids = {
        "sender/%d" % index
        for index in range(SENDER_COUNT)
        if any(record["type"] == "SignalFailed" for record in cluster.read_records("sender/%d" % index))
    }
    listed_ids = {
        delivery["sender"] for delivery in cluster.list_pages("/v1/deliveries?refused=true&limit=1000", "deliveries")
    }
    pending_ids = {delivery["sender"] for delivery in cluster.list_pages("/v1/deliveries?limit=1000", "deliveries")}
    unlisted_ids = sorted(refused_ids - listed_ids - pending_ids)
    return (
        not unlisted_ids,
        "each signal in the list of pending or of refused deliveries",
        "%d pending, %d listed as refused, and %d refused but in neither list %s"
        % (len(pending_ids), len(listed_ids), len(unlisted_ids), unlisted_ids[:3]),
    )


run_test(test_refusals)
