#!/usr/bin/env python3
"""An upgrade from 0.2.0 finally refuses the signals that a deployed release sends between its own workflows.

The signal's interface is @Internal. The sender has debited its balance, and the receiver is never credited.
Needs the unpacked release 0.2.0 as the second argument or in PREVIOUS_INSTALLATION.
CONTROL=1 restarts the node on 0.2.0.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../operator/lib"))
from fixture import *

SOURCE = """
sealed interface Event permits Transfer, SystemEvent {}
record Transfer(String receiver, long amount) implements Event {}
@Internal sealed interface SystemEvent extends Event permits Credit {}
record Credit(long amount) implements SystemEvent {}
record Account(long balance) {}
@Workflow(type = "account", version = 1, startsOn = Transfer.class)
class AccountLogic implements Logic<Account, Event> {
  public Account createInitialState() { return new Account(100); }
  public Account applyEvent(Account account, Event event, Context context) {
    if (event instanceof Credit credit) return new Account(account.balance() + credit.amount());
    Transfer transfer = (Transfer) event;
    if (transfer.amount() > 0) context.sendSignal(transfer.receiver(), new Credit(transfer.amount()));
    return new Account(account.balance() - transfer.amount());
  }
}
"""


def run_test(installation, directory):
    previous = get_previous_installation()
    cluster = Cluster(previous, directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    cluster.run_checked("deploy", build_jar(previous, directory, "account", SOURCE))
    cluster.send_signal("account/b", "open", "Transfer", {"receiver": "", "amount": 0})

    def transfer_amount(request_id, amount):
        cluster.send_signal("account/a", request_id, "Transfer", {"receiver": "account/b", "amount": amount})
        wait_until(lambda: cluster.read_records("account/a")[-1]["kind"] == "SIGNAL_SENT", 60, "a delivery outcome")
        outcome = cluster.read_records("account/a")[-1]
        log_message(request_id, outcome["type"], outcome["data"])

    transfer_amount("before", 10)
    cluster.replace_build(0, previous if IS_CONTROL else installation)
    transfer_amount("after", 30)
    return [60, 140], [cluster.call_checked("/v1/workflows/account/" + key)["state"]["balance"] for key in "ab"]


run_case(run_test)
