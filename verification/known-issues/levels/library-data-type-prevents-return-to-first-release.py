#!/usr/bin/env python3
"""At feature level 1, a state has a nested library's class with a Currency field, which release 0.1.0 cannot encode.
The deploy must be refused, or the workflow must work after a return to 0.1.0.
Needs the unpacked release 0.1.0 in PREVIOUS_INSTALLATION.

CONTROL=1 puts the class in the release's own JAR.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../leads/lib"))
from fixture import *
import zipfile

SOURCE = """
final class Money {
  long cents;
  Currency currency;
}
record Deposit(Money amount) {}
record Account(List<Money> deposits) {}
@Workflow(type = "account", version = 1, startsOn = Deposit.class)
class AccountLogic implements Logic<Account, Deposit> {
  public Account createInitialState() { return new Account(List.of()); }
  public Account applyEvent(Account account, Deposit deposit, Context context) {
    account.deposits().add(deposit.amount());
    return account;
  }
}
"""


def move_class_to_library(jar_path, class_file, directory):
    with zipfile.ZipFile(jar_path) as original, zipfile.ZipFile(directory + "/nested.jar", "w") as release:
        with zipfile.ZipFile(directory + "/money.jar", "w") as library:
            for name in original.namelist():
                (library if name == class_file else release).writestr(name, original.read(name))
        release.write(directory + "/money.jar", "lib/money.jar")
    return directory + "/nested.jar"


def run_test(installation, directory):
    previous, expected = get_previous_installation(), "a refused deploy, or a step that succeeds on 0.1.0"
    jar_path = build_jar(installation, directory, "account", SOURCE)
    if not IS_CONTROL:
        jar_path = move_class_to_library(jar_path, "Money.class", directory)
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(1, previous)
    cluster.replace_build(0, installation)
    exit_status, output = cluster.run_command("deploy", jar_path)
    if exit_status != 0:
        assert "uses java.util.Currency" in output, output
        return True, expected, "a refused deploy"
    deposit = {"amount": {"cents": 100, "currency": "EUR"}}
    cluster.send_checked("account/a", "before-return", "Deposit", deposit)
    cluster.stop_node(0)
    cluster.start_nodes(previous)
    is_ready = bool(poll_until(lambda: send_request(BASE_PORT, "/health/ready")[0] == 200, 90))
    response = cluster.send_signal("account/a", "after-return", "Deposit", deposit)
    return "code" not in response, expected, "ready: %s, response: %s" % (is_ready, response)


run_case(run_test)
