#!/usr/bin/env python3
"""A worker with a heap of 2 GiB accepts 38 signals that build a state of 114 MB. Every query then fails with LOGIC_FAILED.

CONTROL=1 builds a state of 60 MB."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "stress", "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
record Attach(String text, int repeatCount) {}
record Dossier(List<String> documents) {}
@Workflow(type = "claim", version = 1, startsOn = Attach.class)
class DossierLogic implements Logic<Dossier, Attach> {
  public Dossier createInitialState() { return new Dossier(new ArrayList<>()); }
  public Dossier applyEvent(Dossier dossier, Attach attach, Context context) {
    dossier.documents().add(attach.text().repeat(attach.repeatCount()));
    return dossier;
  }
}"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(product_directory, directory, base_port, node_count=1, store_heap="2g", worker_heap="2g")
    cluster.start_cluster(1).deploy_checked(build_jar(product_directory, directory, "claim", SOURCE))
    for index in range(20 if is_control else 38):
        cluster.send_checked("claim/a", "r%d" % index, "Attach", dict(text="\u4e2d", repeatCount=10**6))
    status, response = cluster.call_api("/v1/workflows/claim/a")
    assert not response.get("retryable"), "Expected a final response, found %s" % response
    return "status 200", "status %d, message %r" % (status, response.get("message")), status == 200


run_reproduction(reproduce)
