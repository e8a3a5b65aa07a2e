#!/usr/bin/env python3
"""The scan refuses a deterministic equals that uses == as a null check or a shortcut, and then compares a field's fields.

CONTROL=1 omits the == between the two references.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
record Check() {}
record Checked(boolean isEqual) {}
class Owner { long id; }
class Line {
  Owner owner = new Owner();
  public boolean equals(Object object) {
    if (!(object instanceof Line other)) return false;
    %s
    return owner.id == other.owner.id;
  }
  public int hashCode() { return owner == null ? 0 : Long.hashCode(owner.id); }
}
class Cart { Line first = new Line(); Line second = new Line(); }
@Workflow(type = "%s", version = 1, startsOn = Check.class)
class CartLogic implements Logic<Cart, Check> {
  public Cart createInitialState() { return new Cart(); }
  public Cart applyEvent(Cart cart, Check check, Context context) {
    context.emitEvent(new Checked(cart.first.equals(cart.second)));
    return cart;
  }
}"""
STATEMENTS = {
    "null-check": "if (owner == null || other.owner == null) return owner == other.owner;",
    "shortcut": "if (owner == other.owner) return true;",
}


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    refused_types = []
    for name, statement in STATEMENTS.items():
        source = SOURCE % ("" if is_control else statement, name)
        status, response = deploy_jar(cluster, build_jar(product_directory, directory, name, source))
        if status != 200:
            log_message(name, "is refused:", response["message"])
            assert "not deterministic" in response["message"], "Expected a finding of the scan"
            refused_types.append(name)
    return "no refusal", "refusals of %s" % refused_types, not refused_types


run_reproduction(reproduce)
