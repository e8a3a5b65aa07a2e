#!/usr/bin/env python3
"""One machine with a wrong clock outvotes the two correct ones, and a 90-day policy deletes new workflows.

The machine rejoins with an empty disk, twice. Each of its former node IDs keeps a vote for an hour.
MODE=once replaces the disk once: nothing expires under a 1 s policy, although two of three clocks agree.
CONTROL=1 restarts the machine with the same wrong clock, and keeps its disk. Needs faketime.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../operator/lib"))
from fixture import *

IS_SINGLE_REPLACEMENT = os.environ.get("MODE") == "once"
SOURCE = """
record Close() {}
record Order(boolean closed) {}
@Workflow(type = "order", version = 1, startsOn = Close.class)
class OrderLogic implements Logic<Order, Close> {
  public Order createInitialState() { return new Order(false); }
  public Order applyEvent(Order order, Close close, Context context) { return context.completeWorkflow(new Order(true)); }
}
"""


def start_skewed_node(cluster, index):
    environment = cluster.environment
    cluster.environment = dict(
        environment,
        LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        FAKETIME="+91d",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
    )
    cluster.start_node(index)
    cluster.environment = environment
    wait_until(lambda: send_request(cluster.ports[index], "/health/ready")[0] == 200, 150, "a ready node %d" % index)
    cluster.wait_until_healthy()


def run_test(installation, directory):
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT).create_cluster(4)
    cluster.run_checked("deploy", build_jar(installation, directory, "order", SOURCE))
    cluster.run_checked("retention", "set", "order", "--closed-after", "90d")
    stream_ids = ["order/%d" % index for index in range(24)]
    for stream_id in stream_ids:
        assert "position" in cluster.send_signal(stream_id, "close", "Close", {})
    cluster.stop_node(2)
    start_skewed_node(cluster, 2)
    for _ in range(1 if IS_SINGLE_REPLACEMENT else 2):
        cluster.stop_node(2)
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_data_directory(2))
        start_skewed_node(cluster, 2)
    if IS_SINGLE_REPLACEMENT:
        cluster.run_checked("retention", "set", "order", "--closed-after", "1s")

    def count_deleted():
        return sum(cluster.read_records(stream_id) == "STREAM_DELETED" for stream_id in stream_ids)

    deadline = time.monotonic() + 75
    while time.monotonic() < deadline and count_deleted() < len(stream_ids):
        time.sleep(2)
    cluster.run_command("retention", "get", "order")
    for index in range(3):
        with open("%s/node%d.log" % (cluster.directory, index)) as log_file:
            log_message("node", index, [line.strip() for line in log_file if "clock differs" in line])
    return {"deleted_count": len(stream_ids) if IS_SINGLE_REPLACEMENT else 0}, {"deleted_count": count_deleted()}


run_case(run_test)
