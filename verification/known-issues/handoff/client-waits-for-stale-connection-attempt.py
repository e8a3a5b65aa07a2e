#!/usr/bin/env python3
"""When a leadership returns to a node whose address was unreachable, clients wait for a connection attempt that began during the outage.

docs/guarantees.md, P6: a change of ownership refuses a stream's writes for at most 2 s. A node stops, and its address then drops
packets, as while its machine reboots. A Java client sends its next signal for the node's partition during that outage, and the
new leader answers it. About 20 s later, the node is reachable and takes its partition back.
With CONTROL=1 the address refuses connections instead of dropping packets. The load is 5 signals/s.
Needs root, ip, nft and nsenter. All rules are in private network namespaces.
"""
import hashlib, os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
record Add() {}
record Count(long count) {}
@Workflow(type = "counter", version = 1, startsOn = Add.class)
class Counter implements Logic<Count, Add> {
  public Count createInitialState() { return new Count(0); }
  public Count applyEvent(Count count, Add add, Context context) { return new Count(count.count() + 1); }
}"""
NODE, PARTITION_COUNT = 2, 4
# Linux sends the last SYN of a 30 s connection attempt after about 20 s, or after 15 s without linear timeouts.
OUTAGE_SECONDS, START_SECONDS = 21.5, 12


def reproduce(product_directory, directory, base_port, is_control):
    cpu = CpuSampler()
    cluster = Cluster(product_directory, directory, base_port, isolated=True).start_cluster(
        "--partitions", PARTITION_COUNT
    )
    cluster.run_checked("deploy", build_jar(product_directory, directory, "counter", SOURCE))
    partition_id = next(group_id for group_id, node in cluster.get_leaders().items() if node == NODE)
    prefix = next(
        "counter/%d-" % index
        for index in range(1000)
        if hashlib.sha256(b"counter/%d-0" % index).digest()[0] * PARTITION_COUNT // 256 + 1 == partition_id
    )
    load = Load(product_directory, directory, cluster)
    load.fill_streams(prefix, 1, 50, "Add", concurrency=1)
    cluster.stop_node(NODE)
    if not is_control:
        cluster.drop_packets(NODE)
    time.sleep(1)
    outage_time = time.time()
    load.set_rate("load", prefix, 1, 5, "Add")
    time.sleep(START_SECONDS)
    cluster.start_node(NODE)
    time.sleep(outage_time + OUTAGE_SECONDS - time.time())
    log_message("The client's connection attempts:", subprocess.getoutput("ss -Htno state syn-sent"))
    cluster.accept_packets(NODE)
    log_message(
        "The node is reachable. Worst latencies during the outage:",
        {name: call.latency for name, call in load.get_worst_calls(outage_time).items()},
    )
    wait_until(lambda: cluster.get_leaders().get(partition_id) == NODE, 60, "the return of the leadership", 0.1)
    log_message("The node serves partition", partition_id)
    time.sleep(12)
    load.wait_until_current()
    top = load.get_worst_calls(outage_time).get("load")
    return (
        "at most 2 s for each signal when the leadership returns",
        "worst latency %.1f s; CPU use meanwhile %d%%"
        % (top.latency, cpu.get_percent(top.sent_time, top.sent_time + top.latency))
        if top
        else "worst latency below 0.2 s",
        not top or top.latency <= 2,
    )


enter_network_namespace()
run_reproduction(reproduce)
