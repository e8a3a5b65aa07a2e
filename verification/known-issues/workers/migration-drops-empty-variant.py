#!/usr/bin/env python3
"""A migration drops a variant without fields and needs no --drop-field, if another variant has a list.

CONTROL=1 gives the other variant a string instead.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
sealed interface Stage {}
record Draft() implements Stage {}
record Frozen() implements Stage {}
record Rejected(%s reason) implements Stage {}
record Open() {}
record Claim(long cents, Stage status) {}
@Workflow(application = "freight", type = "claim", version = %d, startsOn = Open.class)
class ClaimLogic implements Logic<Claim, Open> {
  public Claim applyEvent(Claim claim, Open open, Context context) { return new Claim(100, new Frozen()); }
  public Claim createInitialState() { return new Claim(0, new Draft()); }
  %s
}
"""
MIGRATION = "@Migration(from = 1) static Claim migrateState(Claim old) { return new Claim(old.cents(), new Draft()); }"


def reproduce(product_directory, directory, base_port, is_control):
    field_type = "String" if is_control else "List<String>"
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "old", SOURCE % (field_type, 1, "")))
    send_checked(cluster, "claim/a", "open", "Open")
    deploy_checked(cluster, build_jar(product_directory, directory, "new", SOURCE % (field_type, 2, MIGRATION)))
    exit_code, output = cluster.run_command("workflow", "migrate", "claim", "--from", 1, "--to", 2)
    log_message(output)
    found = "exit code %d and state %s" % (exit_code, query_workflow(cluster, "claim/a")["state"])
    return "a refusal that names --drop-field", found, exit_code != 0 and "--drop-field" in output


run_reproduction(reproduce)
