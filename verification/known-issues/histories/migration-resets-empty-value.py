#!/usr/bin/env python3
"""A migration that forgets a field, and so leaves it at its initial value, passes without --drop-field if the old value
is an empty list, an empty Optional, null, a variant whose fields are zero, or a map of empty lists.

Each case is a stream type of its own. CONTROL=1 uses old values that contain a non-empty scalar. MODE selects one case.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

COMMON_SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
record Update() {}
sealed interface Status {}
record Active() implements Status {}
record Frozen(int appealCount) implements Status {}
"""
TYPE_SOURCE = """
record State%(index)d(String owner, %(java_type)s field) {}
@Workflow(application = "claims", type = "%(name)s", version = %(version)d, startsOn = Update.class)
class Logic%(index)d implements Logic<State%(index)d, Update> {
  public State%(index)d createInitialState() { return new State%(index)d("", %(initial)s); }
  public State%(index)d applyEvent(State%(index)d state, Update update, Context context) {
    return new State%(index)d("ann", %(value)s);
  }
  %(migration)s
}
"""
MIGRATION = """@Migration(from = 1, through = 1)
  static State%(index)d migrateState(JsonValue old) { return new State%(index)d(old.getField("owner").asString(), %(initial)s); }"""
# Maps each stream type to the field's type, its initial value, its old value, and the old value of the control.
CASES = {
    "list": ("List<Integer>", "List.of(100, 200)", "List.of()", "List.of(200)"),
    "optional": ("Optional<Integer>", "Optional.of(100)", "Optional.empty()", "Optional.of(50)"),
    "null": ("String", '"voucher"', "null", '"used"'),
    "variant": ("Status", "new Active()", "new Frozen(0)", "new Frozen(1)"),
    "keys": ("Map<String, List<String>>", "Map.of()", 'Map.of("box-1", List.of())', 'Map.of("box-1", List.of("a"))'),
}
NAMES = [os.environ["MODE"]] if "MODE" in os.environ else list(CASES)


def create_source(version, is_control):
    source = COMMON_SOURCE
    for index, name in enumerate(NAMES):
        java_type, initial, *values = CASES[name]
        fields = dict(index=index, name=name, java_type=java_type, initial=initial, value=values[is_control])
        source += TYPE_SOURCE % dict(fields, version=version, migration=MIGRATION % fields if version == 2 else "")
    return source


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "v1", create_source(1, is_control)))
    for name in NAMES:
        send_checked(cluster, name + "/a", "update", "Update")
    deploy_checked(cluster, build_jar(product_directory, directory, "v2", create_source(2, is_control)))
    losses = []
    for name in NAMES:
        old_state = query_workflow(cluster, name + "/a")["state"]
        exit_code, output = cluster.run_command("workflow", "migrate", name, "--from", "1", "--to", "2")
        log_message(name, "exit code", exit_code, output)
        new_state = query_workflow(cluster, name + "/a")["state"]
        if new_state != old_state:
            losses.append("%s: %s -> %s" % (name, json.dumps(old_state), json.dumps(new_state)))
        else:
            assert "--drop-field" in output, "Expected a refusal that names --drop-field: " + output
    return "each migration is refused", "; ".join(losses) or "each migration is refused", not losses


run_reproduction(reproduce)
