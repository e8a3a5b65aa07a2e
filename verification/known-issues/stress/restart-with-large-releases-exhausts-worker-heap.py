#!/usr/bin/env python3
"""After a restart, each new worker downloads 16 releases at once, and exhausts its default heap.

One application has 16 logic versions, each with one open workflow. Every release nests the same library of 50 MB, which
docs/workflows.md says is held once. The deploys work. The node then restarts, and the workflows get one signal each, in turn.
CONTROL=1 uses a library of 5 MB.
"""
import concurrent.futures, io, os, sys, zipfile

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from bystander import *

RELEASE_COUNT = int(os.environ.get("RELEASE_COUNT", 16))
LIBRARY_BYTES = int(os.environ.get("LIBRARY_BYTES", 50_000_000))
LOGIC = """
import io.pinlog.sdk.*;
record Scan() {}
record Shipment(long scanCount) {}
@Workflow(type = "shipment", version = VERSION, startsOn = Scan.class)
class ShipmentLogic implements Logic<Shipment, Scan> {
  public Shipment createInitialState() { return new Shipment(0); }
  public Shipment applyEvent(Shipment shipment, Scan scan, Context context) { return new Shipment(shipment.scanCount() + 1); }
}
"""


def create_library(byte_count):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for index in range(byte_count // 100_000):
            archive.writestr("tariffs/%d.bin" % index, os.urandom(100_000))
    return buffer.getvalue()


def reproduce(product_directory, directory, base_port, is_control):
    pool = concurrent.futures.ThreadPoolExecutor(3)
    versions = range(1, RELEASE_COUNT + 1)
    jars = pool.map(
        lambda version: build_jar(
            product_directory, directory, "v%d" % version, LOGIC.replace("VERSION", str(version))
        ),
        versions,
    )
    cluster = Cluster(
        product_directory,
        directory,
        base_port,
        node_count=int(os.environ.get("NODE_COUNT", 1)),
        store_heap="2g",
        worker_heap="",
        has_optimizing_compiler=True,
    ).start_cluster(2)
    library = create_library(5_000_000 if is_control else LIBRARY_BYTES)
    for version, jar_path in zip(versions, jars):
        with zipfile.ZipFile(jar_path, "a") as archive:
            archive.writestr("lib/tariffs.jar", library)
        cluster.deploy_checked(jar_path)
        os.remove(jar_path)
        assert cluster.send_checked("shipment/%d" % version, "first", "Scan")["logicVersion"] == version
    bystander = Bystander(cluster, product_directory, directory)
    if "OutOfMemoryError" in cluster.read_logs():
        raise RuntimeError("Expected no OutOfMemoryError during the deploys")
    log_message("deployed %d releases" % RELEASE_COUNT)
    cluster.stop_cluster()
    for index in range(len(cluster.ports)):
        cluster.start_node(index)
    wait_until(lambda: cluster.send_request("/health/live")[0] == 200, 90, "a live node")
    bystander.start_signals()
    deadline, success_count = get_time() + 90, 0
    while success_count < RELEASE_COUNT and get_time() < deadline:
        success_count += (
            cluster.send_signal("shipment/%d" % (success_count + 1), "second", "Scan", timeout_seconds=0)[0] == 200
        )
        time.sleep(0.2)
    bystander.stop_signals()
    logs = cluster.read_logs()
    error_count, exit_count = logs.count("OutOfMemoryError"), logs.count("exited with status")
    return (
        "all %d signals succeed within 90 s, with no OutOfMemoryError and no worker exit" % RELEASE_COUNT,
        "%d succeeded; %d OutOfMemoryError and %d worker exits in the log; another application: %s"
        % (success_count, error_count, exit_count, bystander.describe_samples()),
        success_count == RELEASE_COUNT and error_count + exit_count == 0,
    )


run_reproduction(reproduce)
