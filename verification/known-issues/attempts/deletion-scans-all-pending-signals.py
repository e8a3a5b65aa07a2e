#!/usr/bin/env python3
"""Each deletion scans every pending signal of the cluster, so an unrelated application's backlog makes deletions fail.

One application has SIGNAL_COUNT (150,000) signals pending for a type that is not deployed yet. 32 clients then each delete a
closed workflow of another application, which never got a signal from a workflow, and retry for 120 s. A third application's
steps are timed meanwhile. CONTROL=1 omits the backlog.
"""
from concurrent.futures import ThreadPoolExecutor
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from payouts import *


RETRY_SECONDS = 120
SOURCE = """
import io.pinlog.sdk.*;
record Start(int signalCount) {}
record Notify(int index) {}
@Workflow(type = "%s", version = 1, startsOn = Start.class)
class SenderLogic implements Logic<Start, Start> {
  public Start applyEvent(Start state, Start start, Context context) {
    for (int index = 0; index < start.signalCount(); index++) {
      context.sendSignal("receiver/" + context.getKey(), new Notify(index));
    }
    return start.signalCount() == 0 ? context.completeWorkflow(start) : start;
  }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    for stream_type in ("sender", "order", "bystander"):
        deploy_checked(cluster, build_jar(product_directory, directory, stream_type, SOURCE % stream_type))
    stream_ids = ["order/%d" % index for index in range(32)]
    for stream_id in stream_ids:
        send_checked(cluster, stream_id, "start", "Start", signalCount=0)
    for index in range(0 if is_control else int(os.environ.get("SIGNAL_COUNT", 150_000)) // 1000):
        send_checked(cluster, "sender/%d" % index, "start", "Start", signalCount=1000)
    time.sleep(10)

    def delete_workflow(stream_id):
        while True:
            status, response = send_request(base_port, "/v1/workflows/" + stream_id, None, 60, "DELETE")
            if not response.get("retryable") or get_time() > start_time + RETRY_SECONDS:
                return status

    def measure_step(stream_id):
        start_time = get_time()
        send_checked(cluster, stream_id, "start", "Start", signalCount=0)
        time.sleep(0.1)
        return get_time() - start_time - 0.1

    log_message("Slowest step before: %.1f s" % max(measure_step("bystander/before-%d" % index) for index in range(30)))
    executor, start_time, latencies = ThreadPoolExecutor(32), get_time(), []
    deletions = [executor.submit(delete_workflow, stream_id) for stream_id in stream_ids]
    while not latencies or not all(deletion.done() for deletion in deletions):
        latencies.append(measure_step("bystander/during-%d" % len(latencies)))
    statuses = [deletion.result() for deletion in deletions]
    log_message("Statuses %s after %.1f s" % (set(statuses), get_time() - start_time))
    log_message("Slowest step during the deletions: %.1f s" % max(latencies))
    return "32 of 32 deletions succeed", "%d of 32 succeed" % statuses.count(200), set(statuses) == {200}


run_reproduction(reproduce)
