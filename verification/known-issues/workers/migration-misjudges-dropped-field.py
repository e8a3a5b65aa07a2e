#!/usr/bin/env python3
"""A migration drops a set of enum constants without --drop-field.

MODE=variant: it drops a sealed interface's variant that has no fields.
MODE=renamed: it keeps a set of enum constants under another name, and is refused for dropping it.
CONTROL=1 stores a set with one constant, or a variant with a field.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

MODE = os.environ.get("MODE", "")
SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
enum Approval { FINANCE, LEGAL, MANAGER }
sealed interface Stage {}
record Draft() implements Stage {}
record Frozen() implements Stage {}
record Rejected(String reason) implements Stage {}
record Open() {}
record OldClaim(long cents, %(type)s status) {}
record Claim(long cents, %(type)s %(name)s) {}
@Workflow(application = "freight", type = "claim", version = %(version)d, startsOn = Open.class)
class ClaimLogic implements Logic<Claim, Open> {
  public Claim applyEvent(Claim claim, Open open, Context context) { return new Claim(100, %(value)s); }
  public Claim createInitialState() { return new Claim(0, %(initial)s); }
  %(migration)s
}
"""
MIGRATION = "@Migration(from = 1) static Claim migrateState(OldClaim old) { return new Claim(old.cents(), %s); }"
APPROVALS = ("Set<Approval>", "new TreeSet<>()", "EnumSet.of(Approval.LEGAL)")
# The field's type, its initial value, its value in the control, and its value.
CASES = {
    "": (*APPROVALS, "EnumSet.allOf(Approval.class)"),
    "renamed": (*APPROVALS, "EnumSet.of(Approval.LEGAL, Approval.MANAGER)"),
    "variant": ("Stage", "new Draft()", 'new Rejected("fraud")', "new Frozen()"),
}


def reproduce(product_directory, directory, base_port, is_control):
    field_type, initial, control_value, value = CASES[MODE]
    is_renamed = MODE == "renamed"
    fields = dict(type=field_type, initial=initial, value=control_value if is_control else value)
    old_source = SOURCE % dict(fields, version=1, name="status", migration="")
    migration = MIGRATION % ("old.status()" if is_renamed else initial)
    new_source = SOURCE % dict(fields, version=2, name="approvals" if is_renamed else "status", migration=migration)
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "old", old_source))
    send_checked(cluster, "claim/a", "open", "Open")
    deploy_checked(cluster, build_jar(product_directory, directory, "new", new_source))
    log_message("Before:", query_workflow(cluster, "claim/a")["state"])
    exit_code, output = cluster.run_command("workflow", "migrate", "claim", "--from", 1, "--to", 2)
    log_message(output)
    found = "exit code %d and state %s" % (exit_code, query_workflow(cluster, "claim/a")["state"])
    if is_renamed:
        return "a migrated stream", found, exit_code == 0
    return "a refusal that names --drop-field", found, exit_code != 0 and "--drop-field" in output


run_reproduction(reproduce)
