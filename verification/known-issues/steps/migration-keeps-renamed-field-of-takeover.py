#!/usr/bin/env python3
"""A takeover of version 1 renames a balance that the view omits, and negates it. A migration before the finalization
stores that value, so the workflow pays -100 cents after the rollback.

CONTROL=1 keeps the name of the field, so the migration is refused.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event permits Deposit, PayOut {}
record Deposit(long amount) implements Event {}
record PayOut() implements Event {}
record Paid(long amount) {}
record Account(long %(field)s, int depositCount) {}
record Summary(int depositCount) {}
@Workflow(type = "account", version = %(version)d, startsOn = Deposit.class)
class AccountLogic implements Logic<Account, Event> {
  public Account createInitialState() { return new Account(0, 0); }
  public Account applyEvent(Account account, Event event, Context context) {
    if (event instanceof Deposit deposit) {
      return new Account(account.%(field)s() %(operator)s deposit.amount(), account.depositCount() + 1);
    }
    context.emitEvent(new Paid(account.%(field)s()));
    return new Account(0, account.depositCount());
  }
  public Object createView(Account account) { return new Summary(account.depositCount()); }
  %(methods)s
}
"""
MIGRATION = "@Migration(from = 1) static Account migrateState(Account old) { return old; }"


def reproduce(product_directory, directory, base_port, is_control):
    def build_release(name, version, field, operator="+", methods=""):
        parameters = dict(version=version, field=field, operator=operator, methods=methods)
        return build_jar(product_directory, directory, name, SOURCE % parameters)

    new_field = "cents" if is_control else "balanceCents"
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_release("first", 1, "cents"))
    send_checked(cluster, "account/a", "1", "Deposit", amount=100)
    deploy_checked(cluster, build_release("second", 2, new_field, methods=MIGRATION))
    deploy_checked(cluster, build_release("faulty", 1, new_field, operator="-"), "takeover")
    log_message(*cluster.run_command("workflow", "migrate", "account", "--from", 1, "--to", 2))
    cluster.run_checked("rollback", "account")
    wait_until(lambda: cluster.send_signal("account/a", "2", "PayOut", {})[0] == 200, 60, "a stored PayOut")
    cents = cluster.read_records("account/a")[-1]["decisions"][0]["data"]["amount"]
    return "100 cents paid", cents, cents == 100


run_reproduction(reproduce)
