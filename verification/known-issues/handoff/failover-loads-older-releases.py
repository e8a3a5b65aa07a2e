#!/usr/bin/env python3
"""A failover waits while the new leaders download and load the releases of older logic versions, because only the current release is preloaded.

docs/guarantees.md, P6: a change of ownership refuses a stream's writes for at most 2 s. An application has had RELEASE_COUNT deploys,
each with a new logic version and the same nested library. One workflow of each version is still open, and gets a signal per second.
The cluster has been restarted since the last deploy, which spares the script the 10 minutes after which unused releases are unloaded.
The fault is a pause of one node. With CONTROL=1, each node has loaded all releases before the fault, for a signal in its own partition.
"""
import hashlib, os, sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
record Add() {}
record Count(long count) {}
@Workflow(type = "counter", version = VERSION, startsOn = Add.class)
class Counter implements Logic<Count, Add> {
  public Count createInitialState() { return new Count(0); }
  public Count applyEvent(Count count, Add add, Context context) { return new Count(count.count() + 1); }
}"""
RELEASE_COUNT, PARTITION_COUNT, NODE = int(os.environ.get("RELEASE_COUNT", 24)), 8, 1


def reproduce(product_directory, directory, base_port, is_control):
    cpu = CpuSampler()
    # Real libraries, about as large as an HTTP client, a JSON library and a cloud SDK.
    libraries = [
        path
        for path in sorted(glob.glob(product_directory + "/lib/*.jar"))
        if any(
            name in os.path.basename(path)
            for name in os.environ.get("LIBRARIES", "netty,guava,protobuf,grpc,jackson,postgresql").split(",")
        )
        and "pinlog" not in os.path.basename(path)
    ]
    cluster = Cluster(product_directory, directory, base_port).start_cluster("--partitions", PARTITION_COUNT)
    leaders = cluster.get_leaders()
    find_node = lambda stream_id: leaders[hashlib.sha256(stream_id.encode()).digest()[0] * PARTITION_COUNT // 256 + 1]
    find_prefix = lambda version, node: next(
        prefix
        for prefix in ("counter/%d-%d-" % (version, index) for index in range(1000))
        if find_node(prefix + "0") == node
    )
    load = Load(product_directory, directory, cluster)
    jars = ThreadPoolExecutor(2).map(
        lambda version: build_jar(
            product_directory, directory, "counter%d" % version, SOURCE.replace("VERSION", str(version)), libraries
        ),
        range(1, RELEASE_COUNT + 1),
    )
    for version, jar in enumerate(jars, 1):
        cluster.run_checked("deploy", jar)
        for node in range(3):
            load.fill_streams(find_prefix(version, node), 1, 1, "Add")
    log_message("Deployed %d releases of %.1f MB" % (RELEASE_COUNT, os.path.getsize(jar) / 1e6))
    cluster.stop_cluster()
    for node in range(3):
        cluster.start_node(node)
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.get_leaders() == leaders, 60, "the preferred leaders")
    for node in range(3):
        load.fill_streams(find_prefix(RELEASE_COUNT, node), 1, 2000, "Add", concurrency=4)
    for version in range(1, RELEASE_COUNT + 1):
        for node in range(3) if is_control else [NODE]:
            load.fill_streams(find_prefix(version, node), 1, 1, "Add")
        load.set_rate("version%d" % version, find_prefix(version, NODE), 1, 1, "Add")
    time.sleep(10)
    load.wait_until_current()
    fault_time = time.time()
    cluster.signal_node(NODE, signal.SIGSTOP)
    time.sleep(8)
    cluster.signal_node(NODE, signal.SIGCONT)
    load.wait_until_current()
    worst = list(load.get_worst_calls(fault_time).values())
    top = max(worst, key=lambda call: call.latency)
    return (
        "at most 2 s for each signal",
        "worst latency %.1f s; %d of %d workflows waited over 2 s; CPU use before %d%%, meanwhile %d%%"
        % (
            top.latency,
            sum(call.latency > 2 for call in worst),
            RELEASE_COUNT,
            cpu.get_percent(fault_time - 3, fault_time),
            cpu.get_percent(top.sent_time, top.sent_time + top.latency),
        ),
        top.latency <= 2,
    )


run_reproduction(reproduce)
