#!/usr/bin/env python3
"""A small, valid signal between workflows is finally refused because the logic of its receiver emits an event above 4 MiB.

docs/delivery.md: if the logic fails, the delivery stays pending until a deploy fixes it. CONTROL=1 makes the logic throw instead.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event permits Open, Pay, Credit {}
record Open() implements Event {}
record Pay(String payee) implements Event {}
record Credit(long cents) implements Event {}
record Statement(String text) {}
record Balance(long cents) {}
@Workflow(type = "wallet", version = 1, startsOn = {Open.class, Pay.class})
class Wallet implements Logic<Balance, Event> {
  public Balance createInitialState() { return new Balance(0); }
  public Balance applyEvent(Balance balance, Event event, Context context) {
    if (event instanceof Pay pay) { context.sendSignal(pay.payee(), new Credit(100)); return new Balance(balance.cents() - 100); }
    if (event instanceof Credit credit) { context.emitEvent(new Statement("x".repeat(LENGTH))); return new Balance(balance.cents() + credit.cents()); }
    return balance;
  }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    faulty = build_jar(
        product_directory, directory, "faulty", SOURCE.replace("LENGTH", "-1" if is_control else "5 << 20")
    )
    fixed = build_jar(product_directory, directory, "fixed", SOURCE.replace("LENGTH", "5"))
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, faulty)
    send_checked(cluster, "wallet/payee", "1", "Open")
    send_checked(cluster, "wallet/payer", "1", "Pay", payee="wallet/payee")
    list_deliveries = lambda query: cluster.call_api("/v1/deliveries" + query)[1]["deliveries"]
    log_message(
        wait_until(
            lambda: [item for item in list_deliveries("") + list_deliveries("?refused") if item.get("failure")],
            30,
            "a failed attempt",
        )
    )
    deploy_checked(cluster, fixed, "takeover")
    cluster.run_checked("finalize", "wallet")
    outcome = wait_until(lambda: cluster.read_records("wallet/payer")[1:], 40, "the outcome of the delivery")[0]["type"]
    cents = query_workflow(cluster, "wallet/payee")["state"]["cents"]
    return (
        "after the fix: SignalDelivered, and the payee has 100",
        "%s, and the payee has %d" % (outcome, cents),
        cents == 100,
    )


run_reproduction(reproduce)
