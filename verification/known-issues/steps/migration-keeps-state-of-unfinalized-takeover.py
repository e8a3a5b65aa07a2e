#!/usr/bin/env python3
"""A migration from a version under a shadow stores the new release's wrong state, if the view omits the wrong field.

The takeover of version 1 negates a balance. CONTROL=1 omits the migration, so the shadow catches the wrong payment.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event permits Deposit, PayOut {}
record Deposit(long cents) implements Event {}
record PayOut() implements Event {}
record Paid(long cents) {}
record Account(long cents, int depositCount) {}
record Summary(int depositCount) {}
@Workflow(type = "account", version = %d, startsOn = Deposit.class)
class AccountLogic implements Logic<Account, Event> {
  public Account createInitialState() { return new Account(0, 0); }
  public Account applyEvent(Account account, Event event, Context context) {
    if (event instanceof Deposit deposit) return new Account(account.cents() %s deposit.cents(), account.depositCount() + 1);
    context.emitEvent(new Paid(account.cents()));
    return new Account(0, account.depositCount());
  }
  public Object createView(Account account) { return new Summary(account.depositCount()); }
  %s
}
"""
MIGRATION = "@Migration(from = 1) static Account migrateState(Account old) { return old; }"


def reproduce(product_directory, directory, base_port, is_control):
    first, faulty, second = [
        build_jar(product_directory, directory, "release%d" % index, SOURCE % parameters)
        for index, parameters in enumerate([(1, "+", ""), (1, "-", ""), (2, "+", MIGRATION)])
    ]
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, first)
    send_checked(cluster, "account/a", "1", "Deposit", cents=100)
    deploy_checked(cluster, second)
    deploy_checked(cluster, faulty, "takeover")
    if not is_control:
        log_message(*cluster.run_command("workflow", "migrate", "account", "--from", 1, "--to", 2))
        cluster.run_checked("rollback", "account")
    wait_until(lambda: cluster.send_signal("account/a", "2", "PayOut", {})[0] == 200, 60, "a stored PayOut")
    cents = cluster.read_records("account/a")[-1]["decisions"][0]["data"]["cents"]
    return "100 cents paid", cents, cents == 100


run_reproduction(reproduce)
