#!/usr/bin/env python3
"""A withdrawal times out on a slow link. Its retry on another link, with the same request ID, is rejected for lack of
funds. After a deposit the first attempt arrives, and is stored.

CONTROL=1 omits the delay, so the first attempt arrives before its retry.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from delay_proxy import DelayProxy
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
DELAY_SECONDS = 8
PROXY_OFFSET = 10


def run_test(installation, directory):
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, node_count=1).create_cluster(1)
    cluster.run_checked("deploy", build_jar(installation, directory, "account", SOURCE))
    cluster.send_checked("account/a", "open", "Transfer", {"cents": 0})
    DelayProxy(cluster.ports, PROXY_OFFSET).delay_seconds_by_port[BASE_PORT] = 0 if IS_CONTROL else DELAY_SECONDS
    path = "/v1/workflows/account/a/signals"
    withdrawal = {"requestId": "withdrawal", "type": "Transfer", "schemaVersion": 1, "data": {"cents": -100}}
    arrival_time = time.monotonic() + DELAY_SECONDS
    log_message("First attempt:", send_request(BASE_PORT + PROXY_OFFSET, path, withdrawal, timeout_seconds=2))
    retry = cluster.call_api(path, withdrawal)
    assert retry.get("code") == "REJECTED", "Expected the code REJECTED, found %s" % retry
    cluster.send_checked("account/a", "deposit", "Transfer", {"cents": 100})
    assert time.monotonic() < arrival_time, "Expected the deposit within DELAY_SECONDS of the first attempt"
    time.sleep(DELAY_SECONDS + 2)
    request_ids = [record["requestId"] for record in cluster.read_records("account/a")]
    return "withdrawal" not in request_ids, "no record of the rejected withdrawal", "the records %s" % request_ids


run_case(run_test)
