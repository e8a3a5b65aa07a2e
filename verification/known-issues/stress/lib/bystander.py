"""A healthy application whose steps are measured while another application is faulty."""
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
record Add() {}
record Count(long value) {}
@Workflow(type = "bystander", version = 1, startsOn = Add.class)
class Counter implements Logic<Count, Add> {
  public Count createInitialState() { return new Count(0); }
  public Count applyEvent(Count count, Add add, Context context) { return new Count(count.value() + 1); }
}
"""


class Bystander:
    """Sends signals from four threads. Each sample is (start time, duration including retries, status, error code)."""

    def __init__(self, cluster, product_directory, directory):
        self.cluster, self.samples, self.is_running, self.threads = cluster, [], False, []
        cluster.deploy_checked(build_jar(product_directory, directory, "bystander", SOURCE))
        for index in range(64):
            cluster.send_checked("bystander/%d" % index, "first", "Add")

    def start_signals(self, timeout_seconds=20):
        self.is_running = True
        self.threads = [
            threading.Thread(target=self.send_signals, args=(index, timeout_seconds), daemon=True) for index in range(4)
        ]
        for thread in self.threads:
            thread.start()

    def send_signals(self, index, timeout_seconds):
        while self.is_running:
            index += 4
            start_time = get_time()
            status, response = self.cluster.send_signal(
                "bystander/%d" % (index % 64), "r%d-%f" % (index, start_time), "Add", timeout_seconds=timeout_seconds
            )
            self.samples.append((start_time, get_time() - start_time, status, response.get("code")))
            time.sleep(0.1)

    def stop_signals(self):
        self.is_running = False
        for thread in self.threads:
            thread.join()

    def get_max_duration(self):
        return max(sample[1] for sample in self.samples)

    def get_failure_count(self):
        return sum(sample[2] != 200 for sample in self.samples)

    def describe_samples(self):
        return "%d steps, %d failed, the longest took %.1f s" % (
            len(self.samples),
            self.get_failure_count(),
            self.get_max_duration(),
        )
