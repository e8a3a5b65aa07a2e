#!/usr/bin/env python3
"""A node has resumed from a pause of 1.5 s. A Java client then sends three signals in sequence: one that is refused, one
that makes it valid, and the first again. The third fails at once with UNAVAILABLE, which the client does not retry.

CONTROL=1 omits the pause."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

ACCOUNT_SOURCE = LOGIC_SOURCE.replace(
    "return context.completeWorkflow(new Total(add.amount()));",
    """if (total.amount() + add.amount() < 0) throw new IllegalStateException("Expected a total of at least 0");
    return new Total(total.amount() + add.amount());""",
)
CLIENT_SOURCE = r"""
import com.google.protobuf.ByteString; import io.pinlog.api.*; import io.pinlog.api.v1.Payload; import io.pinlog.client.*;
class Sender {
  public static void main(String[] arguments) {
    try (PinlogClient client = PinlogClient.connect(arguments[0])) {
      for (var input = new java.util.Scanner(System.in); input.hasNextLine(); ) {
        String amount = input.nextLine();
        Payload add = Payload.newBuilder().setType("Add").setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8("{\"amount\":" + amount + "}")).build();
        try {
          Futures.await(new WorkflowClient(client).sendSignal("counter/a", "r" + amount, add));
          System.out.println("applied");
        } catch (PinlogException e) {
          System.out.println(e.getCode() + ": " + e.getMessage());
        }
      }
    }
  }
}"""


def send_amount(client, amount):
    print(amount, file=client.stdin, flush=True)
    answer = client.stdout.readline().strip()
    log_message(amount, answer)
    return answer


def check_retry(product_directory):
    directory = create_work_directory("tables")
    cluster = Cluster(product_directory, directory, BASE_PORT, 1).start_cluster(1)
    cluster.run_checked("deploy", build_jar(product_directory, directory, "first", ACCOUNT_SOURCE))
    with open(directory + "/Sender.java", "w") as file:
        file.write(CLIENT_SOURCE)
    options = ["-Xmx256m", "--enable-native-access=ALL-UNNAMED", "-cp", product_directory + "/lib/*"]
    command = [JAVA_HOME + "/bin/java", *options, file.name, cluster.addresses]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    atexit.register(client.kill)
    assert send_amount(client, 1) == "applied", "Expected an applied first signal"
    if not CONTROL:
        pids = cluster.get_node_pids(0)
        cluster.signal_processes(pids, signal.SIGSTOP)
        time.sleep(1.5)
        cluster.signal_processes(pids, signal.SIGCONT)
    time.sleep(0.3)
    assert send_amount(client, -5).startswith("LOGIC_FAILED"), "Expected LOGIC_FAILED for the amount -5"
    assert send_amount(client, 10) == "applied", "Expected an applied amount of 10"
    answer = send_amount(client, -5)
    return answer == "applied", "applied", answer


run_reproduction(check_retry)
