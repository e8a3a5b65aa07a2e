#!/usr/bin/env python3
"""A migration keeps or converts a valid currency, and replaces null with a default. It is refused as a drop.

Each case is a stream type of its own. CONTROL=1 treats every currency other than null as valid.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

COMMON_SOURCE = """
import io.pinlog.sdk.*; import java.util.Locale;
record Open(String currency) {}
class Order { String currency = "EUR"; }
interface Converter { String convertCurrency(String currency); }
class IsoConverter implements Converter { public String convertCurrency(String currency) { return "ISO-" + currency; } }
class Currencies {
  static boolean isValid(String currency) { return currency != null && currency.matches("%s"); }
  static void setDefault(Order order) { order.currency = "EUR"; }
}
"""
LOGIC_SOURCE = """
@Workflow(application = "orders", type = "%(name)s", version = %(version)d, startsOn = Open.class)
class %(name)sLogic implements Logic<Order, Open> {
  public Order createInitialState() { return new Order(); }
  public Order applyEvent(Order order, Open open, Context context) {
    order.currency = open.currency().isEmpty() ? null : open.currency();
    return order;
  }
  %(migration)s
}
"""
MIGRATION = "@Migration(from = 1) static Order migrateState(Order old) { Order order = new Order(); %s return order; }"
CONDITION = "if (Currencies.isValid(old.currency)) { %s }"
STATEMENTS_BY_TYPE = {
    "unchanged": CONDITION % "return old;",
    "setter": "if (!Currencies.isValid(old.currency)) Currencies.setDefault(old); order = old;",
    "format": CONDITION % 'order.currency = String.format(Locale.ROOT, "ISO-%s", old.currency);',
    "converter": CONDITION % "Converter iso = new IsoConverter(); order.currency = iso.convertCurrency(old.currency);",
    "builder": CONDITION
    % "var text = new StringBuilder(); text.append(old.currency); order.currency = text.toString();",
}


def create_source(version, is_control):
    return COMMON_SOURCE % (".*" if is_control else "[A-Z]{3}") + "".join(
        LOGIC_SOURCE % dict(name=name, version=version, migration=MIGRATION % statements if version == 2 else "")
        for name, statements in STATEMENTS_BY_TYPE.items()
    )


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "old", create_source(1, is_control)))
    for name in STATEMENTS_BY_TYPE:
        send_checked(cluster, name + "/empty", "open", "Open", currency="")
        send_checked(cluster, name + "/valid", "open", "Open", currency="USD")
    deploy_checked(cluster, build_jar(product_directory, directory, "new", create_source(2, is_control)))
    refused_types = []
    for name in STATEMENTS_BY_TYPE:
        arguments = ("workflow", "migrate", name, "--from", 1, "--to", 2)
        exit_code, output = cluster.run_command(*arguments)
        log_message(name, "exit code", exit_code, output)
        if exit_code != 0:
            assert "--drop-field" in output, "Expected a refusal that names --drop-field"
            refused_types.append(name)
            cluster.run_checked(*arguments, "--drop-field", "currency")
        currency = query_workflow(cluster, name + "/valid")["state"]["currency"]
        assert currency.endswith("USD"), "Expected a currency that ends with USD, got %s" % currency
    return "no refusal", "refusals of %s" % refused_types, not refused_types


run_reproduction(reproduce)
