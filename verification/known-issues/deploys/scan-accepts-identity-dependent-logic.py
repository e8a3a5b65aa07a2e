#!/usr/bin/env python3
"""The scan accepts five expressions that depend on object identity, and their histories do not replay after a restart.

Each expression is a release of its own stream type. A correct product may refuse its deploy. CONTROL=1 deploys the
deterministic counterparts.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../connectors/lib"))
from importing import *

LIBRARY_SOURCE = """
package library;
public final class Helper {
  public static boolean isSame(Object left, Object right) { return left == right; }
  public static int computeHash(Object value) { return value.hashCode(); }
}"""
SOURCE = """
import io.pinlog.sdk.*; import java.util.*; import java.util.stream.*; import library.Helper;
enum Size { SMALL }
record Item(String name, Size size) {}
class Note { String text = "fragile"; }
class Cart {
  List<Item> items = new ArrayList<>();
  List<Item> selectedItems = new ArrayList<>();
  List<Note> notes = new ArrayList<>();
}
sealed interface Event permits Check {}
final class Check implements Event {}
record Checked(String text) {}
@Workflow(type = "%s", version = 1, startsOn = Check.class)
class CartLogic implements Logic<Cart, Event> {
  public Cart createInitialState() { return new Cart(); }
  public Cart applyEvent(Cart cart, Event event, Context context) {
    if (cart.items.isEmpty()) {
      Item item = new Item("book", Size.SMALL);
      cart.items.add(item);
      cart.selectedItems.add(item);
      cart.notes.add(new Note());
    }
    context.emitEvent(new Checked("result: " + (%s)));
    return cart;
  }
}"""
# Maps each stream type to its expression and the deterministic counterpart.
EXPRESSIONS = {
    "element-comparison": (
        "cart.items.get(0) == cart.selectedItems.get(0)",
        "cart.items.get(0).equals(cart.selectedItems.get(0))",
    ),
    "library-comparison": (
        "Helper.isSame(cart.items.get(0).name(), cart.selectedItems.get(0).name())",
        "Helper.isSame(cart.items.get(0).size(), cart.selectedItems.get(0).size())",
    ),
    "library-enum-hash": ("Helper.computeHash(Size.SMALL)", "Helper.computeHash(Size.SMALL.name())"),
    "collected-text": ("cart.notes.stream().collect(Collectors.toList())", "cart.notes.get(0).text"),
    "interface-text": ("event", '"Check"'),
}


def check_replay():
    product_directory, directory = os.path.abspath(sys.argv[1]), create_work_directory("scan")
    cluster = Cluster(product_directory, directory + "/cluster", BASE_PORT, node_count=1).start_cluster(1)
    library = build_jar(product_directory, directory, "library", LIBRARY_SOURCE)
    accepted_types = []
    for stream_type, expressions in EXPRESSIONS.items():
        source = SOURCE % (stream_type, expressions[IS_CONTROL])
        exit_code, output = cluster.run_command(
            "deploy", build_jar(product_directory, directory, stream_type, source, [library])
        )
        if exit_code != 0:
            log_message(stream_type, "is refused:", output)
            assert "not deterministic" in output and not IS_CONTROL, "Expected a deploy or a scan finding"
            continue
        accepted_types.append(stream_type)
        for index in range(3):
            status, response = cluster.send_signal(stream_type + "/a", "r%d" % index, "Check", {})
            assert status == 200, "Expected status 200, got %d: %s" % (status, response)
            time.sleep(0.2)
    cluster.stop_cluster()
    cluster.start_node(0)
    cluster.wait_until_healthy()
    mismatched_types = []
    for stream_type in accepted_types:
        exit_code, output = cluster.run_command("replay", "--type", stream_type)
        log_message(stream_type, exit_code, output)
        if exit_code != 0:
            assert "DIGEST_MISMATCH" in output, "Expected exit code 0 or DIGEST_MISMATCH: " + output
            mismatched_types.append(stream_type)
    return (
        not mismatched_types,
        "a refused deploy or an exact replay of each type",
        "mismatches in %s" % mismatched_types,
    )


run_reproduction(check_replay)
