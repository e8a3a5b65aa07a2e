#!/usr/bin/env python3
"""A takeover renames a list that the view omits, and leaves it empty. A migration before the finalization stores that
value, so the workflow pays nothing after the rollback.

CONTROL=1 keeps the name of the field, so the migration is refused.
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
record Paid(List<Long> amounts) {}
record Account(List<Long> %(field)s, int depositCount) {}
record Summary(int depositCount) {}
@Workflow(type = "account", version = %(version)d, startsOn = Deposit.class)
class AccountLogic implements Logic<Account, Event> {
  public Account createInitialState() { return new Account(List.of(), 0); }
  public Account applyEvent(Account account, Event event, Context context) {
    if (event instanceof Deposit deposit) return new Account(List.of(%(amounts)s), account.depositCount() + 1);
    context.emitEvent(new Paid(account.%(field)s()));
    return account;
  }
  public Object createView(Account account) { return new Summary(account.depositCount()); }
  %(methods)s
}
"""
MIGRATION = "@Migration(from = 1) static Account migrateState(Account old) { return old; }"


def reproduce(product_directory, directory, base_port, is_control):
    def build_release(name, version, field, amounts="deposit.amount()", methods=""):
        parameters = dict(version=version, field=field, amounts=amounts, methods=methods)
        return build_jar(product_directory, directory, name, SOURCE % parameters)

    new_field = "amounts" if is_control else "deposits"
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_release("first", 1, "amounts"))
    send_checked(cluster, "account/a", "1", "Deposit", amount=100)
    deploy_checked(cluster, build_release("second", 2, new_field, methods=MIGRATION))
    deploy_checked(cluster, build_release("faulty", 1, new_field, amounts=""), "takeover")
    log_message(*cluster.run_command("workflow", "migrate", "account", "--from", 1, "--to", 2))
    cluster.run_checked("rollback", "account")
    wait_until(lambda: cluster.send_signal("account/a", "2", "PayOut", {})[0] == 200, 60, "a stored PayOut")
    amounts = cluster.read_records("account/a")[-1]["decisions"][0]["data"].get("amounts")
    return [100], amounts, amounts == [100]


run_reproduction(reproduce)
