#!/usr/bin/env python3
"""A migration lists the errors of a nullable limit and omits to copy it. Without --drop-field, null becomes 500.

CONTROL=1 omits the validation, so the migration is refused.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
record RemoveLimit() {}
class Account { String owner = ""; Long limit = 500L; }
@Workflow(type = "account", version = %d, startsOn = RemoveLimit.class)
class AccountLogic implements Logic<Account, RemoveLimit> {
  public Account createInitialState() { return new Account(); }
  public Account applyEvent(Account account, RemoveLimit event, Context context) {
    account.owner = "ann";
    account.limit = null;
    return account;
  }
  %s
}
"""
MIGRATION = """@Migration(from = 1) static Account migrateState(Account old) {
    %s
    Account account = new Account();
    account.owner = old.owner;
    return account;
  }"""
VALIDATION = """java.util.List<String> errors = new java.util.ArrayList<>();
    if (old.limit != null && old.limit < 0) errors.add("Negative limit " + old.limit);
    if (!errors.isEmpty()) throw new IllegalStateException(String.join(", ", errors));"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "old", SOURCE % (1, "")))
    send_checked(cluster, "account/a", "remove", "RemoveLimit")
    migration = MIGRATION % ("" if is_control else VALIDATION)
    deploy_checked(cluster, build_jar(product_directory, directory, "new", SOURCE % (2, migration)))
    exit_code, output = cluster.run_command("workflow", "migrate", "account", "--from", 1, "--to", 2)
    log_message(output)
    found = "exit code %d and state %s" % (exit_code, query_workflow(cluster, "account/a")["state"])
    return "a refusal that names --drop-field", found, exit_code != 0 and "--drop-field" in output


run_reproduction(reproduce)
