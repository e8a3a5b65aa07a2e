#!/usr/bin/env python3
"""One of three nodes has a clock that is two minutes ahead. During a rolling upgrade from PREVIOUS_RELEASE, steps fail
once that node and one other are upgraded, also on the node with a correct clock. All nodes run. Needs gcc.

CONTROL=1 has correct clocks.
"""
import os, struct, sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

SHIM_SOURCE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "records", "harness", "clock_shim.c")


class SkewedCluster(Cluster):
    def start_node(self, index):
        environment = self.environment
        if index == 0 and not CONTROL:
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


def check_signals(product_directory):
    directory = create_work_directory("rows")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", directory + "/shim.so", SHIM_SOURCE, "-ldl"], check=True)
    with open(directory + "/offset", "wb") as file:
        file.write(struct.pack("q", 120_000))
    previous_directory = os.environ["PREVIOUS_RELEASE"]
    cluster = SkewedCluster(previous_directory, directory, BASE_PORT).start_cluster(4)
    cluster.run_checked("deploy", build_jar(previous_directory, directory, "first", LOGIC_SOURCE))
    cluster.launcher = product_directory + "/bin/pinlog"
    cluster.restart_node(0)
    cluster.restart_node(1)
    time.sleep(20)

    def send_signal(number):
        body = {"requestId": "r1", "type": "Add", "schemaVersion": 1, "data": {"amount": 1}}
        return send_request(cluster.ports[1], "/v1/workflows/counter/%d/signals" % number, body, 40)

    with ThreadPoolExecutor(24) as executor:
        failures = [result for result in executor.map(send_signal, range(24)) if result[0] != 200]
    log_message("Readiness:", [send_request(port, "/health/ready")[0] for port in cluster.ports])
    log_message(cluster.run_command("cluster", "status")[1])
    return not failures, "24 applied signals", "%d failures: %s" % (len(failures), failures[:1])


run_reproduction(check_signals)
