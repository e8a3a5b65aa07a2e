#!/usr/bin/env python3
"""A worker with a heap of 384 MiB accepts a state of 18 MiB in JSON, and then refuses a takeover because of it.

Its characters need escapes, so it stays below the limit of a 16th of the heap. With CONTROL=1 it has 3 MiB.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
record Attach() {}
class Claim { List<String> documents = new ArrayList<>(); }
record View(int documentCount) {}
@Workflow(type = "claim", version = 1, startsOn = Attach.class)
class ClaimLogic implements Logic<Claim, Attach> {
  public Claim createInitialState() { return new Claim(); }
  public Claim applyEvent(Claim claim, Attach attach, Context context) {
    context.logInfo("%s");
    claim.documents.add(String.valueOf((char) 1).repeat(1 << 19));
    return claim;
  }
  public Object createView(Claim claim) { return new View(claim.documents.size()); }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "old", SOURCE % "old"))
    for index in range(1 if is_control else 6):
        send_checked(cluster, "claim/large", "attach-%d" % index, "Attach")
    jar_path = build_jar(product_directory, directory, "new", SOURCE % "new")
    exit_code, output = cluster.run_command("deploy", jar_path, "--takeover")
    log_message(output)
    assert exit_code == 0 or "memory limit" in output, "Expected exit code 0 or a refusal that names the memory limit"
    return "exit code 0", "exit code %d" % exit_code, exit_code == 0


run_reproduction(reproduce)
