#!/usr/bin/env python3
"""Clients send the same request IDs concurrently, with different types and sizes, while workers pause and die.
Each answer must agree with the history."""
import collections, os, random, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../leads/lib"))
from fixture import *

SOURCE = """
sealed interface Event {}
record Add(String padding) implements Event {}
record Subtract(String padding) implements Event {}
record Total(long amount) {}
@Workflow(type = "counter", version = 1, startsOn = Add.class)
class CounterLogic implements Logic<Total, Event> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Event event, Context context) {
    return new Total(total.amount() + (event instanceof Add ? 1 : -1));
  }
}
"""


def run_test(installation, directory):
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT).create_cluster(1)
    cluster.run_checked("deploy", build_jar(installation, directory, "counter", SOURCE))
    cluster.send_checked("counter/a", "first", "Add", {"padding": ""})
    answers, deadline = [], time.monotonic() + 45

    def send_signals():
        while time.monotonic() < deadline:
            request_id = "r%d" % (len(answers) // 4 + random.randrange(8))
            event_type = random.choice(["Add", "Subtract"])
            data = {"padding": "x" * (400000 if random.random() < 0.1 else 0)}
            answers.append((request_id, event_type, cluster.send_signal("counter/a", request_id, event_type, data)))

    threads = [threading.Thread(target=send_signals) for _ in range(32)]
    for thread in threads:
        thread.start()
    while time.monotonic() < deadline:
        time.sleep(3)
        index = random.randrange(3)
        if random.random() < 0.4:
            for pid in cluster.list_node_pids(index)[1:]:
                os.kill(pid, signal.SIGKILL)
        else:
            cluster.signal_node(index, signal.SIGSTOP)
            time.sleep(2)
            cluster.signal_node(index, signal.SIGCONT)
    for thread in threads:
        thread.join()
    records = cluster.read_records("counter/a")
    records_by_id = {record["requestId"]: record for record in records}

    def is_correct(request_id, event_type, response):
        record = records_by_id.get(request_id)
        if record is None or response.get("retryable"):
            return response.get("retryable")
        if record["type"] != event_type:
            return response.get("code") == "CONFLICT"
        return all(response.get(key) == record[key] for key in ("position", "epoch"))

    violations = [answer for answer in answers if not is_correct(*answer)]
    log_message(collections.Counter(answer[2].get("code") for answer in answers), len(records), "records")
    log_message("epochs:", {record["epoch"] for record in records})
    return not violations and len(records) == len(records_by_id), "no violation", violations[:5]


run_case(run_test)
