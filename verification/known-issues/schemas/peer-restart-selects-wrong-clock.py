#!/usr/bin/env python3
"""Two of three nodes are upgraded from PREVIOUS_RELEASE, so two clocks are measured. One jumps two days ahead, and its
node uses the other, which matches the last majority. After a restart of the node with the correct clock, the first node
uses its wrong clock, and fires timers a day early. Needs gcc.

MODE=pair uses a new cluster of two nodes instead. CONTROL=1 omits the restart.
"""
import os, struct, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

SHIM_SOURCE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "records", "harness", "clock_shim.c")
IS_PAIR = os.environ.get("MODE") == "pair"
STREAM_IDS = ["order/%d" % number for number in range(24)]
SOURCE = """
import io.pinlog.sdk.*;
import java.time.Duration;
sealed interface Event {}
record Open() implements Event {}
record Expire() implements Event {}
record Order(boolean expired) {}
@Workflow(type = "order", version = 1, startsOn = Open.class)
class OrderLogic implements Logic<Order, Event> {
  public Order createInitialState() { return new Order(false); }
  public Order applyEvent(Order order, Event event, Context context) {
    if (event instanceof Open) context.startTimer("expire", Duration.ofDays(1), new Expire());
    return new Order(event instanceof Expire);
  }
}"""


class SkewedCluster(Cluster):
    def start_node(self, index):
        environment = self.environment
        if index == 0:
            self.environment = dict(
                environment, LD_PRELOAD=self.directory + "/shim.so", CLOCK_OFFSET_FILE=self.directory + "/offset"
            )
        super().start_node(index)
        self.environment = environment

    def restart_node(self, index):
        self.processes[index].terminate()
        self.processes[index].wait()
        self.start_node(index)
        wait_until(lambda: send_request(self.ports[index], "/health/ready")[0] == 200, 90, "a ready node")

    def count_expired_orders(self):
        responses = [require_success(self.call_api("/v1/workflows/" + stream_id)) for stream_id in STREAM_IDS]
        return sum(response["state"]["expired"] for response in responses)


def check_timers(product_directory):
    directory = create_work_directory("schemas")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", directory + "/shim.so", SHIM_SOURCE, "-ldl"], check=True)
    offset_descriptor = os.open(directory + "/offset", os.O_CREAT | os.O_WRONLY)
    os.pwrite(offset_descriptor, struct.pack("q", 0), 0)
    first_directory = product_directory if IS_PAIR else os.environ["PREVIOUS_RELEASE"]
    cluster = SkewedCluster(first_directory, directory, BASE_PORT, 2 if IS_PAIR else 3).start_cluster(4)
    cluster.run_checked("deploy", build_jar(first_directory, directory, "first", SOURCE))
    if not IS_PAIR:
        cluster.launcher = product_directory + "/bin/pinlog"
        cluster.restart_node(0)
        cluster.restart_node(1)
    for stream_id in STREAM_IDS:
        body = {"requestId": "r1", "type": "Open", "schemaVersion": 1, "data": {}}
        require_success(cluster.call_api("/v1/workflows/%s/signals" % stream_id, body))
    time.sleep(5)
    os.pwrite(offset_descriptor, struct.pack("q", 2 * 86_400_000), 0)
    time.sleep(10)
    assert cluster.count_expired_orders() == 0, "Expected no expired order before the restart"
    log_message("No order has expired 10 s after the clock jump")
    if not CONTROL:
        cluster.restart_node(1)
    time.sleep(20)
    expired_count = cluster.count_expired_orders()
    log_message(cluster.run_command("cluster", "status")[1])
    return expired_count == 0, "0 expired orders", "%d expired orders" % expired_count


run_reproduction(check_timers)
