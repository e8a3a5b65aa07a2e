#!/usr/bin/env python3
"""The scan accepts == in any method named compare* or equals, and the histories do not replay after a restart.

Each case is a release of its own stream type. CONTROL=1 deploys the deterministic counterparts. MODE selects one case.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
record Item(String name) {}
class Cart { List<Item> items = new ArrayList<>(); Item selected; Long limit; Long total; }
record Check() {}
record Checked(String text) {}
@Workflow(type = "%s", version = 1, startsOn = Check.class)
class CartLogic implements Logic<Cart, Check> {
  public Cart createInitialState() { return new Cart(); }
  public Cart applyEvent(Cart cart, Check check, Context context) {
    if (cart.items.isEmpty()) {
      cart.selected = new Item("pen");
      cart.items.add(new Item("book"));
      cart.items.add(cart.selected);
      cart.limit = 5000L;
      cart.total = cart.limit;
    }
    context.emitEvent(new Checked("result: " + computeResult(cart, context)));
    return cart;
  }
  %s
}"""
# Maps each stream type to its methods, an expression in them, and the deterministic counterpart of that expression.
CASES = {
    "selected-first": (
        """static int compareItems(Item left, Item right, Item selected) {
             return %s ? -1 : left.name().compareTo(right.name()); }
           static int computeResult(Cart cart, Context context) {
             return compareItems(cart.items.get(1), cart.items.get(0), cart.selected); }""",
        "left == selected",
        "left.equals(selected)",
    ),
    "boxed-amounts": (
        """static int compareAmounts(Long left, Long right) { return %s ? 0 : left < right ? -1 : 1; }
           static int computeResult(Cart cart, Context context) { return compareAmounts(cart.total, cart.limit); }""",
        "left == right",
        "left.equals(right)",
    ),
    "equals-field": (
        """record Key(String name) {
             public boolean equals(Object other) { return other instanceof Key key && %s; }
             public int hashCode() { return name.hashCode(); } }
           static boolean computeResult(Cart cart, Context context) {
             return new Key(cart.selected.name()).equals(new Key(cart.items.get(1).name())); }""",
        "name == key.name",
        "name.equals(key.name)",
    ),
}


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    accepted_types = []
    for name in [os.environ["MODE"]] if "MODE" in os.environ else CASES:
        methods, *expressions = CASES[name]
        source = SOURCE % (name, methods % expressions[is_control])
        status, response = deploy_jar(cluster, build_jar(product_directory, directory, name, source))
        if status != 200:
            log_message(name, "is refused:", response["message"])
            assert "not deterministic" in response["message"] and not is_control, "Expected a finding of the scan"
            continue
        accepted_types.append(name)
        for index in range(3):
            send_checked(cluster, name + "/a", "before-%d" % index, "Check")
    cluster.stop_cluster()
    cluster.start_node(0)
    cluster.wait_until_healthy()
    mismatched_types = []
    for name in accepted_types:
        log_message(name, "signal:", str(cluster.send_signal(name + "/a", "after", "Check", {}))[:200])
        exit_code, output = cluster.run_command("replay", "--type", name)
        log_message(name, "replay:", exit_code, output)
        if exit_code != 0:
            assert "DIGEST_MISMATCH" in output, "Expected exit code 0 or DIGEST_MISMATCH: " + output
            mismatched_types.append(name)
    return "a refused deploy or an exact replay", "mismatches in %s" % mismatched_types, not mismatched_types


run_reproduction(reproduce)
