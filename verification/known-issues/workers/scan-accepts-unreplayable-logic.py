#!/usr/bin/env python3
"""The scan accepts the default toString of a list's elements if the text is also logged, and the history does not replay.

MODE=comparison: it accepts == between two records of collections, if the record has an enum component.
CONTROL=1 omits the log message, or gives the component the type String. The deploy is then refused.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
sealed interface Event {}
record Add() implements Event {}
record Submit() implements Event {}
record Submitted(String text) {}
enum Size { SMALL, LARGE }
class Item { String name = "book"; }
record Line(String name, %(size_type)s size) {}
class Cart {
  List<Item> items = new ArrayList<>();
  List<Line> lines = new ArrayList<>();
  Optional<Line> selected = Optional.empty();
}
@Workflow(type = "cart", version = 1, startsOn = Add.class)
class CartLogic implements Logic<Cart, Event> {
  public Cart createInitialState() { return new Cart(); }
  public Cart applyEvent(Cart cart, Event event, Context context) {
    if (event instanceof Add) {
      Line line = new Line("book", %(size)s);
      cart.items.add(new Item());
      cart.lines.add(line);
      cart.selected = Optional.of(line);
    } else {
      %(statements)s
      context.emitEvent(new Submitted(text));
    }
    return cart;
  }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    if os.environ.get("MODE") == "comparison":
        statements = 'String text = cart.selected.get() == cart.lines.getLast() ? "last" : "other";'
    else:
        statements = 'String text = "Submitted " + cart.items;' + ("" if is_control else " context.logInfo(text);")
    size_type, size = ("String", '"SMALL"') if is_control else ("Size", "Size.SMALL")
    jar_path = build_jar(product_directory, directory, "cart", SOURCE % locals())
    cluster = start_cluster(product_directory, directory, base_port)
    expected = "a refused deploy, or a history that replays"
    status, response = deploy_jar(cluster, jar_path)
    if status != 200:
        return expected, response["message"], response["code"] == "RELEASE_REFUSED"
    send_checked(cluster, "cart/a", "add", "Add")
    cluster.kill_node(0)
    cluster.start_node(0)
    cluster.wait_until_healthy()
    send_checked(cluster, "cart/a", "submit", "Submit")
    exit_code, output = cluster.run_command("replay")
    return expected, "pinlog replay exits with %d: %s" % (exit_code, output), exit_code == 0


run_reproduction(reproduce)
