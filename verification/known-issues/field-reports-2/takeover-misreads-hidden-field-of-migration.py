#!/usr/bin/env python3
"""A takeover changes the unit of a field outside the view, and misreads the state that a migration has stored.

CONTROL=1 starts the workflow on version 2, so the new release computes the state itself.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *

SOURCE = """
record Deposit(long cents) {}
record Wallet(long units, long paidCents) {}
record WalletView(long paidCents) {}

@Workflow(type = "wallet", version = %d, startsOn = Deposit.class)
class WalletLogic implements Logic<Wallet, Deposit> {
  static final long UNITS_PER_CENT = %d;
  %s

  public Wallet createInitialState() { return new Wallet(0, 0); }

  // A deposit of 0 pays the balance out.
  public Wallet applyEvent(Wallet wallet, Deposit deposit, Context context) {
    return deposit.cents() == 0
        ? new Wallet(0, wallet.units() / UNITS_PER_CENT)
        : new Wallet(wallet.units() + UNITS_PER_CENT * deposit.cents(), wallet.paidCents());
  }

  public Object createView(Wallet wallet) { return new WalletView(wallet.paidCents()); }
}
"""

MIGRATION = """
  @Migration(from = 1)
  static Wallet migrateState(Wallet old) { return new Wallet(UNITS_PER_CENT * old.units(), old.paidCents()); }
"""


def run_test(installation, work_directory):
    cluster = Cluster(installation, work_directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    cluster.run_checked("deploy", build_jar(installation, work_directory, "first", SOURCE % (1, 1, "")))
    if not IS_CONTROL:
        cluster.send_checked("wallet/a", "deposit", "Deposit", {"cents": 100})
    cluster.run_checked("deploy", build_jar(installation, work_directory, "cents", SOURCE % (2, 1, MIGRATION)))
    if IS_CONTROL:
        cluster.send_checked("wallet/a", "deposit", "Deposit", {"cents": 100})
    else:
        cluster.run_checked("workflow", "migrate", "wallet", "--from=1", "--to=2")
    jar = build_jar(installation, work_directory, "mills", SOURCE % (2, 10, MIGRATION))
    if cluster.run_command("deploy", jar, "--takeover")[0] != 0 or cluster.run_command("finalize", "wallet")[0] != 0:
        return True, "a refusal", "a refusal"
    cluster.send_checked("wallet/a", "payout", "Deposit", {"cents": 0})
    paid_cents = cluster.call_checked("/v1/workflows/wallet/a")["state"]["paidCents"]
    return paid_cents == 100, "a refusal, or 100 cents", "%d cents" % paid_cents


run_case(run_test)
