#!/usr/bin/env python3
"""A migration validates a currency, adds an invalid one to an error list, and never copies it. A null currency
becomes the initial "EUR" without --drop-field.

CONTROL=1 uses a validation that also accepts digits.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
record Open() {}
class Order { String currency = "EUR"; }
@Workflow(type = "order", version = %d, startsOn = Open.class)
class OrderLogic implements Logic<Order, Open> {
  public Order createInitialState() { return new Order(); }
  public Order applyEvent(Order order, Open open, Context context) { order.currency = null; return order; }
  %s
}"""
MIGRATION = """@Migration(from = 1) static Order migrateState(Order old) {
  List<String> errors = new ArrayList<>();
  if (old.currency != null && !old.currency.matches("%s")) errors.add("Invalid currency " + old.currency);
  if (!errors.isEmpty()) throw new IllegalStateException(errors.get(0));
  return new Order();
}"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "old", SOURCE % (1, "")))
    send_checked(cluster, "order/a", "open", "Open")
    migration = MIGRATION % ("[A-Z0-9]+" if is_control else "[A-Z]{3}")
    deploy_checked(cluster, build_jar(product_directory, directory, "new", SOURCE % (2, migration)))
    exit_code, output = cluster.run_command("workflow", "migrate", "order", "--from", 1, "--to", 2)
    log_message("exit code", exit_code, output)
    assert exit_code == 0 or "--drop-field" in output, "Expected a success, or a refusal that names --drop-field"
    currency = query_workflow(cluster, "order/a")["state"]["currency"]
    return "currency None", "currency %s" % currency, currency is None


run_reproduction(reproduce)
