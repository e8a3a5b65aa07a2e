#!/usr/bin/env python3
"""A takeover renames two fields that the view omits, and swaps their values. A migration before the finalization
stores them, so the workflow pays the fee after the rollback.

CONTROL=1 keeps the names of the fields, so the migration is refused.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
sealed interface Event {}
record Deposit(long amount) implements Event {}
record PayOut() implements Event {}
record Paid(long amount) {}
record Account(long %(field)s, long %(field)sFee, int depositCount) {}
record Summary(int depositCount) {}
@Workflow(type = "account", version = %(version)d, startsOn = Deposit.class)
class AccountLogic implements Logic<Account, Event> {
  public Account createInitialState() { return new Account(0, 0, 0); }
  public Account applyEvent(Account account, Event event, Context context) {
    if (event instanceof Deposit deposit) return new Account(%(amounts)s, account.depositCount() + 1);
    context.emitEvent(new Paid(account.%(field)s()));
    return account;
  }
  public Object createView(Account account) { return new Summary(account.depositCount()); }
  %(methods)s
}
"""
MIGRATION = "@Migration(from = 1) static Account migrateState(Account old) { return old; }"


def reproduce(product_directory, directory, base_port, is_control):
    def build_release(name, version, field, amounts="deposit.amount(), 3", methods=""):
        parameters = dict(version=version, field=field, amounts=amounts, methods=methods)
        return build_jar(product_directory, directory, name, SOURCE % parameters)

    new_field = "amount" if is_control else "deposit"
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_release("first", 1, "amount"))
    send_checked(cluster, "account/a", "1", "Deposit", amount=100)
    deploy_checked(cluster, build_release("second", 2, new_field, methods=MIGRATION))
    deploy_checked(cluster, build_release("faulty", 1, new_field, amounts="3, deposit.amount()"), "takeover")
    log_message(*cluster.run_command("workflow", "migrate", "account", "--from", 1, "--to", 2))
    cluster.run_checked("rollback", "account")
    wait_until(lambda: cluster.send_signal("account/a", "2", "PayOut", {})[0] == 200, 60, "a stored PayOut")
    amount = cluster.read_records("account/a")[-1]["decisions"][0]["data"].get("amount")
    return 100, amount, amount == 100


run_reproduction(reproduce)
