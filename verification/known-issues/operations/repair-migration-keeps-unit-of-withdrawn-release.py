#!/usr/bin/env python3
"""The migration that repairs a diverged workflow reads the withdrawn release's state, and needs no flag.

A finalized takeover stores mills instead of cents in a reset, and is rolled back. Version 2 expects cents.
CONTROL=1: the takeover stores cents too.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Deposit(long cents) {}
record Account(long balance) {}
record View(long cents) {}
@Workflow(type = "account", version = VERSION, startsOn = Deposit.class)
class AccountLogic implements Logic<Account, Deposit> {
  public Account createInitialState() { return new Account(0); }
  public Account applyEvent(Account account, Deposit deposit, Context context) {
    if (deposit.cents() < 0) context.logWarning("LABEL");
    return new Account(account.balance() + deposit.cents() * UNIT);
  }
  public Object createView(Account account) { return new View(account.balance() / UNIT); }
  MIGRATION
}
"""
MIGRATION = "@Migration(from = 1) static Account migrateState(Account old) { return old; }"


def test_repair(installation, directory):
    def build_release(label, version, unit):
        source = SOURCE.replace("MIGRATION", MIGRATION if version > 1 else "").replace("LABEL", label)
        source = source.replace("VERSION", str(version)).replace("UNIT", str(unit))
        return build_jar(installation, directory, label, source)

    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    cluster.run_checked("deploy", build_release("cents", 1, 1))
    cluster.send_checked("account/a", "first", "Deposit", {"cents": 100})
    cluster.run_checked("deploy", build_release("mills", 1, 1 if IS_CONTROL else 10), "--takeover")
    cluster.run_checked("finalize", "account")
    cluster.run_checked("workflow", "reset", "account/a", "--to", 0)
    cluster.run_checked("rollback", "account")
    cluster.run_checked("deploy", build_release("repair", 2, 1))
    cluster.run_command("workflow", "migrate", "account", "--from", 1, "--to", 2)
    cents = cluster.call_checked("/v1/workflows/account/a")["state"]["cents"]
    return cents == 100, "100 cents, or a refused migration", "%d cents" % cents


run_case(test_repair)
