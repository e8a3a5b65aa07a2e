#!/usr/bin/env python3
"""The scan refuses deterministic logic that release 0.2.0 deploys. CONTROL=1 deploys an equivalent of each statement."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
record Add(String tag) {}
class Item { String name = "book"; }
class Cart {
  List<Item> items = new ArrayList<>();
  List<String> tags = new ArrayList<>();
  Map<String, Boolean> flags = new TreeMap<>();
  String note = "";
}
@Workflow(type = "cart", version = 1, startsOn = Add.class)
class CartLogic implements Logic<Cart, Add> {
  public Cart createInitialState() { return new Cart(); }
  public Cart applyEvent(Cart cart, Add add, Context context) {
    %s
    return cart;
  }
  static <T> List<T> appendElement(List<T> list, T element) {
    List<T> copy = new ArrayList<>(list);
    copy.add(element);
    return copy;
  }
  static void logMessage(Context context, String message) { context.logInfo(message); }
}
"""
PRINT_TAGS = ' cart.tags = appendElement(cart.tags, add.tag()); cart.note = "Tags: " + cart.tags;'
# The statement, and its control.
CASES = {
    "generic-method": (
        "cart.items = appendElement(cart.items, new Item());" + PRINT_TAGS,
        "cart.items.add(new Item());" + PRINT_TAGS,
    ),
    "log-method": ('logMessage(context, "Items: " + cart.items);', 'context.logInfo("Items: " + cart.items);'),
    "booleans": (
        'if (cart.flags.get("paid") != cart.flags.get("shipped")) cart.note = "open";',
        'Boolean isPaid = cart.flags.get("paid"); if (isPaid != cart.flags.get("shipped")) cart.note = "open";',
    ),
    "comparator": (
        "cart.items.sort((left, right) -> left == right ? 0 : left.name.compareTo(right.name));",
        "cart.items.sort((left, right) -> left.name.compareTo(right.name));",
    ),
}


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    refused_cases = []
    for name, statements in CASES.items():
        jar_path = build_jar(product_directory, directory, name, SOURCE % statements[is_control])
        status, response = deploy_jar(cluster, jar_path, "dryRun")
        if status != 200:
            assert response["code"] == "RELEASE_REFUSED", response
            log_message(name, response["message"])
            refused_cases.append(name)
    return "no refusal", "refusals of %s" % refused_cases, not refused_cases


run_reproduction(reproduce)
