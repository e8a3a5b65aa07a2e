#!/usr/bin/env python3
"""A migration is refused while its target cannot finish a pending task (WF8, WF13; reference/changing-workflows.md).

Version 1 debits a wallet, sends the credit, and refunds a refusal. Version 2 sends nothing, so it has no RefusalHandler.
The wallet migrates while its credit is pending, and the credit is then refused. CONTROL=1 omits the migration.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *

WALLET_SOURCE = """
sealed interface Event {}
record Transfer(long cents) implements Event {}
@Internal record Refund(long cents) implements Event {}
record Credit(long cents) {}
record Wallet(long cents) {}
@Workflow(type = "wallet", version = %d, startsOn = Transfer.class)
class WalletLogic implements Logic<Wallet, Event> %s {
  public Wallet createInitialState() { return new Wallet(1000); }
  public Wallet applyEvent(Wallet wallet, Event event, Context context) {
    if (event instanceof Transfer transfer) { %s return new Wallet(wallet.cents() - transfer.cents()); }
    return new Wallet(wallet.cents() + ((Refund) event).cents());
  }
  %s
}
"""
PAYEE_SOURCE = """
record Credit(long cents) {}
record Payee(long cents) {}
@Workflow(type = "payee", version = 1, startsOn = Credit.class)
class PayeeLogic implements Logic<Payee, Credit> {
  public Payee createInitialState() { return new Payee(0); }
  public Payee applyEvent(Payee payee, Credit credit, Context context) { throw new IllegalStateException("The payee has no account"); }
}
"""


def test_refusal(installation, directory):
    jars = build_jars(
        installation,
        directory,
        {
            "payee": PAYEE_SOURCE,
            "v1": WALLET_SOURCE
            % (
                1,
                ", RefusalHandler<Event>",
                'context.sendSignal("payee/b", new Credit(transfer.cents()));',
                "public Event createRefusalEvent(SignalRefusal refusal) { return new Refund(refusal.findSignal(Credit.class).orElseThrow().cents()); }",
            ),
            "v2": WALLET_SOURCE
            % (2, "", "", "@Migration(from = 1) static Wallet migrateState(Wallet wallet) { return wallet; }"),
        },
    )
    cluster = Cluster(installation, directory + "/cluster").create_cluster()
    cluster.run_checked("deploy", jars["payee"])
    cluster.run_checked("deploy", jars["v1"])
    cluster.send_checked("wallet/a", "Transfer", {"cents": 300})
    cluster.run_checked("deploy", jars["v2"])
    exit_status = (
        None if IS_CONTROL else cluster.run_command("workflow", "migrate", "wallet", "--from", 1, "--to", 2)[0]
    )
    delivery = wait_until(
        lambda: cluster.call_checked("/v1/deliveries?sender=wallet/a").get("deliveries"), 30, "a pending delivery"
    )[0]
    cluster.call_checked(
        "/v1/workflows/wallet/a/fail-delivery",
        {"deliveryId": delivery["deliveryId"], "reason": "The payee has no account"},
    )
    wait_until(
        lambda: any(record.get("taskId", "").startswith("signal:") for record in cluster.read_records("wallet/a")),
        40,
        "the record of the refusal",
    )
    found = cluster.query_workflow("wallet/a")
    return (
        found["state"] == {"cents": 1000} or found["status"] == "PARKED",
        "1000 cents after the refund, or a parked wallet",
        "%s; migrate exited with %s" % (found, exit_status),
    )


run_case(test_refusal)
