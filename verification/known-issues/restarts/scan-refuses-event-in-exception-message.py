#!/usr/bin/env python3
"""The scan refuses deterministic logic: a sealed event's text that reaches only an uncaught exception, and the text of
strings from a generic helper that also collects other elements.

CONTROL=1 gives the events and the elements a toString.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*; import java.util.function.*; import java.util.stream.*;
sealed interface Event {}
final class Open implements Event { %(method)s }
final class Close implements Event { %(method)s }
class Note { int priority; %(method)s }
record Checked(int noteCount, String tags) {}
class Cart { String owner = "ann"; String tags = "a,b"; List<Note> notes = new ArrayList<>(); }
class Helpers {
  static RuntimeException createFailure(Event event) { return new IllegalStateException("Unexpected " + event); }
  static <T> List<T> filterList(List<T> list, Predicate<T> predicate) {
    return list.stream().filter(predicate).collect(Collectors.toList());
  }
}
@Workflow(type = "%(name)s", version = 1, startsOn = Open.class)
class CartLogic implements Logic<Cart, Event> {
  public Cart createInitialState() { return new Cart(); }
  public Cart applyEvent(Cart cart, Event event, Context context) {
    %(statement)s
    return cart;
  }
}"""
STATEMENTS = {
    "supplier": 'Optional.ofNullable(cart.owner).orElseThrow(() -> new IllegalStateException("No owner: " + event));',
    "null-check": 'Objects.requireNonNull(cart.owner, "No owner: " + event);',
    "factory": "if (event instanceof Close) throw Helpers.createFailure(event);",
    "generic-helper": """context.emitEvent(new Checked(
        Helpers.filterList(cart.notes, note -> note.priority > 0).size(),
        "Tags: " + Helpers.filterList(Arrays.asList(cart.tags.split(",")), tag -> !tag.isEmpty())));""",
}


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    method = 'public String toString() { return "text"; }' if is_control else ""
    refused_types = []
    for name, statement in STATEMENTS.items():
        source = SOURCE % dict(name=name, statement=statement, method=method)
        status, response = deploy_jar(cluster, build_jar(product_directory, directory, name, source))
        if status != 200:
            log_message(name, "is refused:", response["message"])
            assert "not deterministic" in response["message"], "Expected a finding of the scan"
            refused_types.append(name)
    return "no refusal", "refusals of %s" % refused_types, not refused_types


run_reproduction(reproduce)
