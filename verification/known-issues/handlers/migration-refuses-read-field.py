#!/usr/bin/env python3
"""A migration reads an empty field and replaces it by its default. It is refused, although it loses no value.

Each case is a stream type of its own. CONTROL=1 lets every sample value change the result.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

COMMON_SOURCE = """
import io.pinlog.sdk.*;
record Update() {}
record Quantity(int count) { Quantity { if (count < %d) throw new AssertionError("count"); } }
"""
TYPE_SOURCE = """
record %(name)sState(String owner, %(java_type)s field) {}
@Workflow(application = "claims", type = "%(name)s", version = %(version)d, startsOn = Update.class)
class %(name)sLogic implements Logic<%(name)sState, Update> {
  public %(name)sState createInitialState() { return new %(name)sState("", %(initial)s); }
  public %(name)sState applyEvent(%(name)sState state, Update update, Context context) {
    return new %(name)sState("ann", state.field());
  }
  %(migration)s
}
"""
MIGRATION = """@Migration(from = 1, through = 1)
  static %(name)sState migrateState(%(name)sState old) {
    var field = old.field();
    return new %(name)sState(old.owner(), field != null && %(condition)s ? field : %(initial)s);
  }"""
# Maps each stream type to the field's type, its default in version 2, and the condition for keeping its value.
CASES = {
    "email": ("String", '"none"', 'field.contains("@")'),
    "minimum": ("Integer", "3", "field >= 3"),
    "assertion": ("Quantity", "new Quantity(10)", "true"),
}


def create_source(version, is_control):
    source = COMMON_SOURCE % (0 if is_control else 5)
    for name, (java_type, default, condition) in CASES.items():
        fields = dict(name=name, java_type=java_type, initial=default if version == 2 else "null")
        migration = MIGRATION % dict(fields, condition="true" if is_control else condition)
        source += TYPE_SOURCE % dict(fields, version=version, migration=migration if version == 2 else "")
    return source


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "v1", create_source(1, is_control)))
    for name in CASES:
        send_checked(cluster, name + "/a", "update", "Update")
    deploy_checked(cluster, build_jar(product_directory, directory, "v2", create_source(2, is_control)))
    refused_types = []
    for name in CASES:
        exit_code, output = cluster.run_command("workflow", "migrate", name, "--from", "1", "--to", "2")
        log_message(name, "exit code", exit_code, output)
        if exit_code != 0:
            refused_types.append(name)
            log_message(
                "With --drop-field:",
                cluster.run_command("workflow", "migrate", name, "--from", "1", "--to", "2", "--drop-field", "field"),
            )
    return "no refusal", "refusals of %s" % refused_types, not refused_types


run_reproduction(reproduce)
