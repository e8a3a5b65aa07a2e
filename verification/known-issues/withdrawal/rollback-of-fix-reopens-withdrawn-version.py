#!/usr/bin/env python3
"""No stream migrates to a withdrawn version (P12).

Version 2 doubles every deposit, and is rolled back. Version 3 follows. A hotfix of version 2 is deployed and rolled back,
so the faulty release serves version 2 again. CONTROL=1 omits the hotfix and its rollback.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *

SOURCE = """
record Deposit(long cents) {} record Account(long cents) {}
@Workflow(type = "account", version = VERSION, startsOn = Deposit.class)
class AccountLogic implements Logic<Account, Deposit> {
  public Account createInitialState() { return new Account(0); }
  public Account applyEvent(Account account, Deposit deposit, Context context) { return new Account(account.cents() + FACTOR * deposit.cents()); }
  @Migration(from = 1) static Account migrateState(Account account) { return account; }
}
"""


def test_withdrawal(installation, directory):
    jars = build_jars(
        installation,
        directory,
        {
            name: SOURCE.replace("VERSION", version).replace("FACTOR", factor)
            for name, version, factor in (
                ("v1", "1", "1"),
                ("faulty", "2", "2"),
                ("hotfix", "2", "1"),
                ("v3", "3", "1"),
            )
        },
    )
    cluster = Cluster(installation, directory + "/cluster").create_cluster()
    cluster.run_checked("deploy", jars["v1"])
    cluster.send_checked("account/a", "Deposit", {"cents": 1})
    cluster.run_checked("deploy", jars["faulty"])
    cluster.run_checked("rollback", "account")
    cluster.run_checked("deploy", jars["v3"])
    if not IS_CONTROL:
        cluster.run_checked("deploy", jars["hotfix"], "--takeover")
        cluster.run_checked("rollback", "account")
    cluster.run_command("workflow", "migrate", "account", "--from", 1, "--to", 2)
    cluster.send_checked("account/a", "Deposit", {"cents": 100})
    found = cluster.query_workflow("account/a")["state"]
    return found == {"cents": 101}, "a refused migration, and 101 cents", found


run_case(test_withdrawal)
