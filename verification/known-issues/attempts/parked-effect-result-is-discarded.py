#!/usr/bin/env python3
"""The failure event that parked a claim is discarded, and its effect runs beyond maxAttempts = 1 and pays.

The handler's source never changes. By default, the logic's fix also adds an event to its sealed interface.
MODE=deploy: another stream type is deployed while the attempt runs. CONTROL=1 omits the event or that deploy.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from payouts import *


FAULT = 'if (event instanceof Declined) throw new IllegalStateException("unexpected event");'
OTHER_LOGIC = """
record Ping() {}
@Workflow(application = "freight", type = "other", version = 1, startsOn = Ping.class)
class OtherLogic implements Logic<Ping, Ping> {
  public Ping applyEvent(Ping state, Ping ping, Context context) { return ping; }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    new_event = "" if is_control or MODE else "record Reopen() implements Event {}"
    faulty_jar = build_payout_jar(product_directory, directory, "faulty", statement=FAULT)
    other_jar = build_payout_jar(product_directory, directory, "other", statement=FAULT, declaration=OTHER_LOGIC)
    fixed_jar = build_payout_jar(product_directory, directory, "fixed", declaration=new_event)
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, faulty_jar)
    set_flag(directory, "decline", True)
    set_flag(directory, "block", True)
    send_checked(cluster, "claim/a", "payment", "Approve", cents=100)
    wait_until(lambda: list_attempts(directory), 60, "an attempt")
    set_flag(directory, "decline", False)
    if MODE == "deploy" and not is_control:
        deploy_checked(cluster, other_jar)
    set_flag(directory, "block", False)
    wait_until(
        lambda: (workflow := query_workflow(cluster, "claim/a")).get("parking") or not workflow["tasks"],
        60,
        "a parked workflow or a finished effect",
    )
    time.sleep(2)
    log_message(cluster.run_checked("workflow", "query", "claim/a"))
    log_message(cluster.run_checked("deploy", fixed_jar, "--takeover"))
    cluster.run_checked("finalize", "freight")
    found = wait_for_state(cluster, "claim/a"), list_attempts(directory)
    expected = {"paidCents": 0, "declined": True}, ["claim attempt 1"]
    return expected, found, found == expected


run_reproduction(reproduce)
