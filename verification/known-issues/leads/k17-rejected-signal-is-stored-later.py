#!/usr/bin/env python3
"""A signal's retry is finally REJECTED, and its delayed first attempt is stored afterwards.

A withdrawal times out on a paused node (SIGSTOP). Its retry on another node, with the same request ID, is rejected for lack
of funds. After a deposit the paused node continues. With CONTROL=1 the first attempt is not sent.
A correct product may answer the retry with UNAVAILABLE.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Transfer(long cents) {}
record Account(long cents) {}
@Workflow(type = "account", version = 1, startsOn = Transfer.class)
class AccountLogic implements Logic<Account, Transfer> {
  public Account createInitialState() { return new Account(0); }
  public Account applyEvent(Account account, Transfer transfer, Context context) {
    if (account.cents() + transfer.cents() < 0) throw context.rejectSignal("INSUFFICIENT_FUNDS");
    return new Account(account.cents() + transfer.cents());
  }
}"""


def run_test(installation, directory):
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT).create_cluster(1)
    cluster.run_checked("deploy", build_jar(installation, directory, "account", SOURCE))
    expected = "no record of a withdrawal whose only answer was REJECTED"
    for paused_index in range(3):
        stream_id, port = "account/%d" % paused_index, cluster.ports[(paused_index + 1) % 3]

        def send_transfer(target_port, request_id, cents, timeout_seconds=20):
            THREAD_STATE.connections = {}
            return send_request(
                target_port,
                "/v1/workflows/%s/signals" % stream_id,
                {"requestId": request_id, "type": "Transfer", "schemaVersion": 1, "data": {"cents": cents}},
                timeout_seconds=timeout_seconds,
            )

        wait_until(lambda: send_transfer(cluster.ports[paused_index], "open", 0)[0] == 200, 60, "an open account")
        cluster.signal_node(paused_index, signal.SIGSTOP)
        if not IS_CONTROL:
            log_message("First attempt:", send_transfer(cluster.ports[paused_index], "withdrawal", -100, 2))
        retry = send_transfer(port, "withdrawal", -100)[1]
        log_message("Retry:", retry)
        wait_until(lambda: send_transfer(port, "deposit", 100)[0] == 200, 60, "an acknowledged deposit")
        cluster.signal_node(paused_index, signal.SIGCONT)
        time.sleep(4)
        request_ids = [record["requestId"] for record in cluster.read_records(stream_id)]
        if retry.get("code") == "REJECTED" and "withdrawal" in request_ids:
            return False, expected, "the records %s" % request_ids
        cluster.wait_until_healthy()
    return True, expected, expected


run_case(run_test)
