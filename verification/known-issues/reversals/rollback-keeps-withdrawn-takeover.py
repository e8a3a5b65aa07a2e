#!/usr/bin/env python3
"""A correct release adds version 2, and a faulty one takes it over and is finalized. `rollback --to 1` leaves the open
workflow on the faulty release, which pays -100 cents.

MODE=redo       (default) The operator had rolled back to generation 1 and returned to the takeover's generation before.
MODE=withdrawn  Version 2 had been rolled back before the takeover.
MODE=superseded Like withdrawn, and a correct takeover has replaced the faulty one. The rollback brings that one back.
CONTROL=1 omits those earlier rollbacks.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from cluster import *

MODE = os.environ.get("MODE", "redo")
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
TAKEOVER_GENERATION = 4


def reproduce():
    cluster = Cluster().start_cluster(1)
    cluster.run_checked("deploy", build_jar("first", SOURCE % (1, "")))
    cluster.run_checked("deploy", build_jar("second", SOURCE % (2, "")))
    cluster.send_signal("account/a", "Deposit", cents=100)
    if MODE != "redo" and not IS_CONTROL:
        cluster.run_checked("rollback", "account")
    cluster.run_checked("deploy", build_jar("faulty", SOURCE % (2, "-")), "--takeover")
    if MODE == "superseded":
        cluster.run_checked("deploy", build_jar("fixed", SOURCE % (2, "1 * ")), "--takeover")
    log_message(cluster.run_checked("finalize", "account"))
    if MODE == "redo" and not IS_CONTROL:
        log_message(cluster.run_checked("rollback", "account", "--to", 1))
        log_message(cluster.run_checked("rollback", "account", "--to", TAKEOVER_GENERATION))
    log_message(cluster.run_checked("rollback", "account", "--to", 1))
    cluster.send_signal("account/a", "PayOut")
    cents = cluster.read_records("account/a")[-1]["decisions"][0]["data"]["cents"]
    return cents == 100, "100 cents paid", "%d cents paid" % cents


run_reproduction(reproduce)
