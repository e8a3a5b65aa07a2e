#!/usr/bin/env python3
"""`cancel-task` cancels a timer of a workflow whose state has 36 MB of UTF-8, and then reports LIMIT_EXCEEDED.

CONTROL=1 uses ASCII characters, so the state has 12 MB.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*; import java.util.*;
record Attach(int codePoint) {}
record Dossier(List<String> documents) {}
@Workflow(type = "claim", version = 1, startsOn = Attach.class)
class DossierLogic implements Logic<Dossier, Attach> {
  public Dossier createInitialState() { return new Dossier(new ArrayList<>()); }
  public Dossier applyEvent(Dossier dossier, Attach attach, Context context) {
    if (dossier.documents().isEmpty()) context.startTimer("reminder", Duration.ofDays(1), attach);
    dossier.documents().add(Character.toString(attach.codePoint()).repeat(1_000_000));
    return dossier;
  }
}"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(product_directory, directory, base_port, node_count=1, store_heap="2g", worker_heap="2g")
    cluster.start_cluster(1).deploy_checked(build_jar(product_directory, directory, "claim", SOURCE))
    for index in range(12):
        cluster.send_checked("claim/a", "r%d" % index, "Attach", {"codePoint": ord("x") if is_control else 0x4E2D})
    (task,) = cluster.call_checked("/v1/workflows/claim/a")["tasks"]
    status, response = cluster.call_api(
        "/v1/workflows/claim/a/cancel-task", {"requestId": "cancellation", "taskId": task["taskId"]}
    )
    assert not cluster.call_checked("/v1/workflows/claim/a")["tasks"], "Expected no task, after %.300s" % response
    return "status 200 for the cancelled timer", "status %d %s" % (status, response.get("code", "")), status == 200


run_reproduction(reproduce)
