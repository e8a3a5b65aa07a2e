#!/usr/bin/env python3
"""A state within the default state limit is stored, but each query of it fails, because the limit counts characters and a response bytes.

Twelve signals each add a million Chinese characters: 36 MB of UTF-8, above the response limit of 32 MiB.
CONTROL=1 sends ASCII characters.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

LOGIC = """
import io.pinlog.sdk.*; import java.util.*;
record Attach(String document) {}
record Dossier(List<String> documents) {}
@Workflow(type = "claim", version = 1, startsOn = Attach.class)
class DossierLogic implements Logic<Dossier, Attach> {
  public Dossier createInitialState() { return new Dossier(new ArrayList<>()); }
  public Dossier applyEvent(Dossier dossier, Attach attach, Context context) { dossier.documents().add(attach.document()); return dossier; }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(
        product_directory, directory, base_port, node_count=1, store_heap="2g", worker_heap=""
    ).start_cluster(2)
    cluster.deploy_checked(build_jar(product_directory, directory, "claim", LOGIC))
    statuses = [
        cluster.call_api(
            "/v1/workflows/claim/a/signals",
            json.dumps(
                create_signal("r%d" % index, "Attach", {"document": ("x" if is_control else "\u4e2d") * 1_000_000}),
                ensure_ascii=False,
            ).encode(),
        )[0]
        for index in range(12)
    ]
    status, response = cluster.call_api("/v1/workflows/claim/a")
    return (
        "the query succeeds, whichever signals were accepted",
        "%d of 12 signals accepted; query: %d %s" % (statuses.count(200), status, response.get("message", "")),
        status == 200,
    )


run_reproduction(reproduce)
