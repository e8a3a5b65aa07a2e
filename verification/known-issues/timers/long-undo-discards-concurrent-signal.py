#!/usr/bin/env python3
"""An operator undoes a wrong Withdraw in a long history. A customer's Withdraw arrives 300 ms after the reset request,
and is acknowledged. The reset discards that signal, and keeps the wrong one.

CONTROL=1 sends a Deposit instead."""
import concurrent.futures, os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

DEPOSIT_COUNT = 6000
SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Deposit(String note) implements Event {}
record Withdraw(String note) implements Event {}
record Account(String notes, long checksum) {}
@Workflow(type = "account", version = 1, startsOn = Deposit.class)
class AccountLogic implements Logic<Account, Event> {
  public Account createInitialState() { return new Account("", 0); }
  public Account applyEvent(Account account, Event event, Context context) {
    // About 0.3 ms for each step gives this history the replay time of a longer one.
    long checksum = account.checksum();
    for (int index = 0; index < 200_000; index++) checksum = (checksum * 31 + index) ^ (checksum >>> 7);
    String note = event instanceof Deposit deposit ? deposit.note() : ((Withdraw) event).note();
    return new Account(account.notes() + note, checksum);
  }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "account", SOURCE))
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        send_deposit = lambda index: send_checked(cluster, "account/a", "d%d" % index, "Deposit", note="")
        list(pool.map(send_deposit, range(DEPOSIT_COUNT)))
        send_checked(cluster, "account/a", "wrong", "Withdraw", note="wrong ")
        request = {"requestId": "undo", "undoSignal": "Withdraw"}
        log_message("sending the reset")
        reset = pool.submit(cluster.call_api, "/v1/workflows/account/a/reset", request)
        time.sleep(0.3)
        assert not reset.done(), "Expected a running reset, found %s" % (reset.result(),)
        log_message(send_checked(cluster, "account/a", "valid", "Deposit" if is_control else "Withdraw", note="valid "))
        status, response = reset.result()
    log_message(status, response)
    assert status == 200 or response["code"] == "CONFLICT", "reset: expected status 200 or CONFLICT"
    expected = ["valid"] if status == 200 else ["wrong", "valid"]
    notes = query_workflow(cluster, "account/a")["state"]["notes"].split()
    return "notes %s" % expected, "notes %s" % notes, notes == expected


run_reproduction(reproduce)
