#!/usr/bin/env python3
"""A gRPC client reads the first part of a 36 MB state. The workflow is then deleted, and the cluster is purged.
GetWorkflow with the state_hash of that response still returns every part, also one that the client has not read.

Needs curl with HTTP/2. CONTROL=1 omits the state_hash."""
import os, struct, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "stress", "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
record Attach(String text, int repeatCount, boolean close) {}
record Dossier(List<String> documents) {}
@Workflow(type = "claim", version = 1, startsOn = Attach.class)
class DossierLogic implements Logic<Dossier, Attach> {
  public Dossier createInitialState() { return new Dossier(new ArrayList<>()); }
  public Dossier applyEvent(Dossier dossier, Attach attach, Context context) {
    dossier.documents().add(attach.text().repeat(attach.repeatCount()));
    return attach.close() ? context.completeWorkflow(dossier) : dossier;
  }
}"""
OWNER = "Alice-Miller-IBAN-DE89370400440532013000"
# The Protobuf encodings of stream_id, of state_offset 0 and 24 MiB, and of the tag and length of state_hash.
STREAM_ID = b"\x0a\x07claim/a"
FIRST_OFFSET, SECOND_OFFSET = b"\x80\x1e\x00", b"\x80\x1e\x80\x80\x80\x0c"
HASH_PREFIX = b"\x8a\x1e\x20"


def get_workflow(port, request):
    command = ["curl", "-sSi", "--http2-prior-knowledge", "-H", "content-type: application/grpc", "-H", "te: trailers"]
    command += ["--data-binary", "@-", "http://127.0.0.1:%d/pinlog.v1.WorkflowService/GetWorkflow" % port]
    frame = struct.pack("!bi", 0, len(request)) + request
    return subprocess.run(command, input=frame, stdout=subprocess.PIPE, check=True, timeout=90).stdout


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(product_directory, directory, base_port, node_count=1, store_heap="1g", worker_heap="2g")
    cluster.start_cluster(1).deploy_checked(build_jar(product_directory, directory, "claim", SOURCE))
    for index in range(12):
        cluster.send_checked("claim/a", "r%d" % index, "Attach", dict(text="\u4e2d", repeatCount=10**6, close=False))
    cluster.send_checked("claim/a", "last", "Attach", dict(text=OWNER, repeatCount=1, close=True))
    first_part = get_workflow(base_port, STREAM_ID + FIRST_OFFSET)
    assert OWNER.encode() not in first_part, "Expected OWNER only in the second part"
    state_hash = first_part[first_part.rindex(HASH_PREFIX) :][: len(HASH_PREFIX) + 32]
    cluster.run_checked("workflow", "delete", "claim/a", "--yes")
    cluster.run_checked("cluster", "purge")
    log_message("HTTP query:", cluster.call_api("/v1/workflows/claim/a"))
    response = get_workflow(base_port, STREAM_ID + SECOND_OFFSET + (b"" if is_control else state_hash))
    found = "%d bytes, ending with %r" % (len(response), response[-130:])
    return "an error for the deleted workflow", found, OWNER.encode() not in response


run_reproduction(reproduce)
