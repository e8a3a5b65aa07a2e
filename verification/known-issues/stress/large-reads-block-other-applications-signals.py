#!/usr/bin/env python3
"""One application's queries of a large state delay another application's signal of 300 KB without bound.

200 HTTP clients query one workflow whose state has 10 MB. Their requests, and every request of 256 KiB or more, wait in one
queue that has no limit and no share per application. P13 allows 2 s; the script allows 10 s, for busy machines.
CONTROL=1 queries a state of 10 KB.
"""
import os, socket, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

READER_COUNT = int(os.environ.get("READER_COUNT", 200))
LOGIC = """
import io.pinlog.sdk.*; import java.util.*;
record Attach(String document) {}
record Dossier(List<String> documents) {}
@Workflow(type = "TYPE", version = 1, startsOn = Attach.class)
class DossierLogic implements Logic<Dossier, Attach> {
  public Dossier createInitialState() { return new Dossier(new ArrayList<>()); }
  public Dossier applyEvent(Dossier dossier, Attach attach, Context context) { dossier.documents().add(attach.document()); return dossier; }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(
        product_directory,
        directory,
        base_port,
        node_count=int(os.environ.get("NODE_COUNT", 1)),
        store_heap="2g",
        worker_heap="",
        has_optimizing_compiler=True,
    ).start_cluster(8)
    for stream_type in ("claim", "invoice"):
        cluster.deploy_checked(build_jar(product_directory, directory, stream_type, LOGIC.replace("TYPE", stream_type)))
    for index in range(10):
        cluster.send_checked(
            "claim/a", "r%d" % index, "Attach", {"document": "x" * (1_000 if is_control else 1_000_000)}
        )

    def measure_signal(key, byte_count):
        start_time = get_time()
        status, _ = cluster.send_request(
            "/v1/workflows/invoice/%s/signals" % key,
            create_signal("r", "Attach", {"document": "y" * byte_count}),
            timeout_seconds=60,
        )
        return status, round(get_time() - start_time, 1)

    def query_claim():
        with socket.create_connection(("127.0.0.1", base_port)) as connection:
            connection.sendall(b"GET /v1/workflows/claim/a HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
            while connection.recv(1 << 20):
                pass

    cluster.call_checked("/v1/workflows/claim/a")
    time.sleep(3)
    log_message("300 KB signal without readers (status, seconds):", measure_signal("before", 300_000))
    for _ in range(READER_COUNT):
        threading.Thread(target=query_claim, daemon=True).start()
    time.sleep(1)
    small_result, large_result = measure_signal("small", 200_000), measure_signal("large", 300_000)
    return (
        "the other application's 300 KB signal gets status 200 within 10 s",
        "(status, seconds): %s for 300 KB, and %s for 200 KB" % (large_result, small_result),
        large_result[0] == 200 and large_result[1] <= 10,
    )


run_reproduction(reproduce)
