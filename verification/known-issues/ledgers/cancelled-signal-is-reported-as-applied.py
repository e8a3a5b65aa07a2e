#!/usr/bin/env python3
"""cancel-task refuses a pending signal, and a reset discards the step that sent it. fail-delivery then reports that the
receiver, which does not exist, has applied the signal.

CONTROL=1 refuses the signal with fail-delivery instead of cancel-task."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
record Pay(long cents) {}
record Account() {}
@Workflow(type = "account", version = 1, startsOn = Pay.class)
class AccountLogic implements Logic<Account, Pay> {
  public Account createInitialState() { return new Account(); }
  public Account applyEvent(Account account, Pay pay, Context context) {
    if (pay.cents() > 0) context.sendSignal("undeployed/b", pay);
    return account;
  }
}"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "account", SOURCE))
    send_checked(cluster, "account/a", "open", "Pay", cents=0)
    send_checked(cluster, "account/a", "wrong", "Pay", cents=500)
    command, task_id = ("fail-delivery", "1:0") if is_control else ("cancel-task", "signal:1:0")
    cluster.run_checked("workflow", command, "account/a", task_id)
    outcome_type = cluster.read_records("account/a")[-1]["type"]
    assert outcome_type == "SignalFailed", "Expected the outcome SignalFailed, got %s" % outcome_type
    log_message(cluster.run_checked("workflow", "reset", "account/a", "--undo-signal", "Pay"))
    assert not cluster.read_records("undeployed/b"), "Expected no records in undeployed/b"
    status, response = cluster.call_api("/v1/workflows/account/a/fail-delivery", dict(deliveryId="1:0"))
    return "status 200 and the stored refusal", (status, response), status == 200


run_reproduction(reproduce)
