#!/usr/bin/env python3
"""An undo must apply a later signal as it was sent, and never upcast the result of a downcaster (WF7, WF10).

Version 2 adds a currency to Charge. Version 3 reverts that change, and a workflow migrates to it. It then gets a Charge
in euros, through the bound downcaster. `--undo-migration` applies that signal to version 2, which reads it as sent.
CONTROL=1 keeps the currency in version 3.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *

NEW_EVENTS = """
@Schema(version = 2) record Charge(long cents, String currency) {}
@Schema(name = "Charge", version = 1) record ChargeV1(long cents) {}
"""
CONVERTERS = """
  @Upcaster static Charge addCurrency(ChargeV1 charge) { return new Charge(charge.cents(), "USD"); }
  @Downcaster static ChargeV1 dropCurrency(Charge charge) { return new ChargeV1(charge.cents()); }
"""
LOGIC = """
record Account(Map<String, Long> centsByCurrency) {}
@Workflow(type = "account", version = VERSION, startsOn = Charge.class)
class AccountLogic implements Logic<Account, Charge> {
  public Account createInitialState() { return new Account(new TreeMap<>()); }
  public Account applyEvent(Account account, Charge charge, Context context) {
    account.centsByCurrency().merge(CURRENCY, charge.cents(), Long::sum);
    return account;
  }
  @Migration(from = 1, through = 2) static Account migrateState(Account account) { return account; }
  CONVERTERS
}
"""


def create_source(version, has_currency):
    logic = LOGIC.replace("VERSION", str(version)).replace("CURRENCY", "charge.currency()" if has_currency else '"USD"')
    return (NEW_EVENTS if has_currency else "record Charge(long cents) {}") + logic.replace(
        "CONVERTERS", CONVERTERS if has_currency else ""
    )


def test_undo(installation, directory):
    jars = build_jars(installation, directory, {"v2": create_source(2, True), "v3": create_source(3, IS_CONTROL)})
    cluster = Cluster(installation, directory + "/cluster").create_cluster()
    cluster.run_checked("deploy", jars["v2"])
    cluster.send_checked("account/a", "Charge", {"cents": 1, "currency": "EUR"}, 2)
    cluster.run_checked("deploy", jars["v3"])
    cluster.run_checked("workflow", "migrate", "account", "--from", 2, "--to", 3)
    cluster.send_checked("account/a", "Charge", {"cents": 500, "currency": "EUR"}, 2)
    exit_status, output = cluster.run_command("workflow", "reset", "account/a", "--undo-migration")
    found = cluster.query_workflow("account/a")
    expected = {"centsByCurrency": {"EUR": 501}}
    return (
        found["state"] == expected or (exit_status != 0 and not IS_CONTROL),
        "%s on version 2, or a refused reset" % expected,
        "%s on version %d; reset exited with %d" % (found["state"], found["logicVersion"], exit_status),
    )


run_case(test_undo)
