#!/usr/bin/env python3
"""`cancel-task` succeeds for a signal that is already refused. Its request ID then cancels another signal, instead of
getting CONFLICT.

CONTROL=1 omits the earlier refusal.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*;
record Pay(long cents) {}
record State() {}
@Workflow(type = "account", version = 1, startsOn = Pay.class)
class AccountLogic implements Logic<State, Pay> {
  public State createInitialState() { return new State(); }
  public State applyEvent(State state, Pay pay, Context context) {
    context.sendSignal("undeployed/a", pay);
    context.sendSignal("undeployed/b", pay);
    context.startTimer("reminder", Duration.ofDays(1), pay);
    return state;
  }
}"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "account", SOURCE))
    send_checked(cluster, "account/a", "pay", "Pay", cents=5)

    def call_operation(name, request_id="repair", **fields):
        status, response = cluster.call_api("/v1/workflows/account/a/" + name, dict(fields, requestId=request_id))
        return "OK" if status == 200 else response["code"]

    if not is_control:
        call_operation("cancel-task", "earlier", taskId="signal:0:0")
    code = call_operation("cancel-task", taskId="signal:0:0")
    assert code == "OK", "Expected the first cancel-task to succeed, got %s" % code
    codes = [call_operation("cancel-task", taskId="signal:0:1"), call_operation("cancel")]
    return ["CONFLICT"] * 2, codes, codes == ["CONFLICT"] * 2


run_reproduction(reproduce)
