#!/usr/bin/env python3
"""After a failover, one retried delivery that was already refused makes a busy stream commit its whole backlog one signal per append.

docs/guarantees.md, P6: a change of ownership refuses a stream's writes for at most 2 s. The receiver rejects a transfer in half of
its states, as for insufficient funds. With CONTROL=1 it rejects none. The fault is a pause of the leader's node for 2 s.
The verdict counts appends, so that a slow machine alone does not fail it.
"""
import collections, os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event permits Add, Send, Transfer {}
record Add() implements Event {}
record Send() implements Event {}
record Transfer() implements Event {}
record Account(long count) {}
@Workflow(type = "account", version = 1, startsOn = {Add.class, Send.class})
class AccountLogic implements Logic<Account, Event> {
  public Account createInitialState() { return new Account(0); }
  public Account applyEvent(Account account, Event event, Context context) {
    if (event instanceof Send) context.sendSignal("account/hub", new Transfer());
    if (event instanceof Transfer && REJECTS && account.count() % 2 == 0) throw context.rejectSignal("INSUFFICIENT_FUNDS");
    return new Account(account.count() + 1);
  }
}"""
LOAD_SOURCE = """
import com.google.protobuf.ByteString; import io.pinlog.api.v1.*; import io.pinlog.client.*;
public class Load {
  static Payload createPayload(String type) { return Payload.newBuilder().setType(type).setSchemaVersion(1).setData(ByteString.copyFromUtf8("{}")).build(); }
  public static void main(String[] arguments) throws Exception {
    WorkflowClient workflows = new WorkflowClient(PinlogClient.connect(arguments[0]));
    Futures.await(workflows.sendSignal("account/hub", "first", createPayload("Add")));
    long rate = Long.parseLong(arguments[1]), startNanos = System.nanoTime();
    for (long index = 0; ; index++) {
      java.util.concurrent.locks.LockSupport.parkNanos(startNanos + index * 1_000_000_000L / rate - System.nanoTime());
      long sentNanos = System.nanoTime();
      workflows.sendSignal("account/hub", "a" + index, createPayload("Add"))
          .whenComplete((step, error) -> System.out.println((error == null ? step.getPosition() : -1) + " " + sentNanos / 1e9 + " " + System.nanoTime() / 1e9));
      if (index % 6 == 0) workflows.sendSignal("account/sender" + index / 6 % 100, "s" + index, createPayload("Send"));
    }
  }
}"""
RATE, FAULT_COUNT, MAX_SINGLE_APPEND_COUNT = int(os.environ.get("RATE", 500)), 10, 100


def reproduce(product_directory, directory, base_port, is_control):
    jar = build_jar(product_directory, directory, "account", SOURCE.replace("REJECTS", str(not is_control).lower()))
    cluster = Cluster(product_directory, directory + "/cluster", base_port).start_cluster(1)
    cluster.run_checked("deploy", jar)
    with open(directory + "/Load.java", "w") as file:
        file.write(LOAD_SOURCE)
    load = subprocess.Popen(
        [
            JAVA_HOME + "/bin/java",
            "-Xmx300m",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            product_directory + "/lib/*",
            directory + "/Load.java",
            cluster.addresses,
            str(RATE),
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    atexit.register(load.kill)
    calls = []
    threading.Thread(
        target=lambda: [
            calls.append(tuple(map(float, line.split())))
            for line in load.stdout
            if line[0] in "-0123456789" and len(line.split()) == 3
        ],
        daemon=True,
    ).start()
    is_current = lambda: len(calls) > 4 * RATE and all(time.monotonic() - call[1] < 1.5 for call in calls[-RATE // 2 :])
    results = []
    while len(results) < FAULT_COUNT and all(count <= MAX_SINGLE_APPEND_COUNT for count, _ in results):
        wait_until(is_current, 180, "a load without a backlog")
        leader = wait_until(
            lambda: next(
                (
                    int(node["node"]["address"].split(":")[1])
                    for node in cluster.get_status()["nodes"]
                    for replica in node["replicas"]
                    if replica["groupId"] == 1 and replica["serving"]
                ),
                None,
            ),
            30,
            "a leader",
        )
        pids, fault_time = cluster.get_node_pids(leader - base_port), time.monotonic()
        cluster.signal_processes(pids, signal.SIGSTOP)
        time.sleep(2)
        cluster.signal_processes(pids, signal.SIGCONT)
        time.sleep(4)
        while not is_current() and time.monotonic() < fault_time + 35:
            time.sleep(0.2)
        window = [call for call in list(calls) if call[1] >= fault_time - 0.5]
        log_indexes = [record["logIndex"] for record in cluster.read_records("account/hub")]
        append_sizes = collections.Counter(log_indexes)
        single_count = sum(
            call[0] >= 0 and call[2] - call[1] > 0.5 and append_sizes[log_indexes[int(call[0])]] == 1 for call in window
        )
        results.append((single_count, round(max(call[2] - call[1] for call in window), 1)))
        log_message(
            "Failover %d: %d signals ended, %d of them failed"
            % (len(results), len(window), sum(call[0] < 0 for call in window)),
            results[-1],
        )
    return (
        "in each failover, at most %d of the signals that waited over 0.5 s get an append of their own"
        % MAX_SINGLE_APPEND_COUNT,
        "(such signals, worst latency in s) for each failover: %s" % results,
        all(count <= MAX_SINGLE_APPEND_COUNT for count, _ in results),
    )


run_reproduction(reproduce)
