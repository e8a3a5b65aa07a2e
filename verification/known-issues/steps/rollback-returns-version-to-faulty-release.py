#!/usr/bin/env python3
"""Version 2 is rolled back, and a fix takes over its open workflow. `rollback --to 1` then gives that workflow back to the
faulty release, which pays -100 cents.

CONTROL=1 omits `rollback --to 1`.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event permits Deposit, PayOut {}
record Deposit(long cents) implements Event {}
record PayOut() implements Event {}
record Paid(long cents) {}
record Account(long cents) {}
@Workflow(type = "account", version = %d, startsOn = Deposit.class)
class AccountLogic implements Logic<Account, Event> {
  public Account createInitialState() { return new Account(0); }
  public Account applyEvent(Account account, Event event, Context context) {
    if (event instanceof Deposit deposit) return new Account(account.cents() + deposit.cents());
    context.emitEvent(new Paid(%saccount.cents()));
    return new Account(0);
  }
}"""


def reproduce():
    cluster = Cluster().start_cluster(1)
    cluster.run_checked("deploy", build_jar("first", SOURCE % (1, "")))
    cluster.run_checked("deploy", build_jar("faulty", SOURCE % (2, "-")))
    cluster.send_signal("account/a", "Deposit", cents=100)
    cluster.run_checked("rollback", "account")
    cluster.run_checked("deploy", build_jar("fixed", SOURCE % (2, "")), "--takeover")
    cluster.run_checked("finalize", "account")
    if not IS_CONTROL:
        log_message(cluster.run_checked("rollback", "account", "--to", 1))
    cluster.send_signal("account/a", "PayOut")
    cents = cluster.read_records("account/a")[-1]["decisions"][0]["data"]["cents"]
    return cents == 100, "100 cents paid", "%d cents paid" % cents


run_reproduction(reproduce)
