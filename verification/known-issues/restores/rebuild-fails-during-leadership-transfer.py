#!/usr/bin/env python3
"""A projection's rebuild fails with the final error STALE_EPOCH while a partition's leadership moves.

Java clients repeat `ProjectionClient.startRebuild` while each node is drained in turn. CONTROL=1 omits the drains.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "retention", "lib"))
from wallets import *
import collections

DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 70))
CLIENT = """
import io.pinlog.api.*; import io.pinlog.client.*;
public class RebuildLoop {
  public static void main(String[] arguments) {
    PinlogClient client = PinlogClient.connect(arguments[0]);
    for (int index = 0; index < 4; index++) {
      new Thread(() -> {
        while (true) {
          try {
            new ProjectionClient(client).startRebuild("totals").join();
            System.out.println("RESULT OK");
          } catch (RuntimeException error) {
            PinlogException failure = PinlogException.from(error);
            System.out.println("RESULT " + failure.getCode() + " " + failure.getFailure().getMessage());
          }
        }
      }).start();
    }
  }
}"""


def read_results():
    with open(WORK_DIRECTORY + "/results") as file:
        return [line[7:].strip() for line in file if line.startswith("RESULT ")]


def reproduce():
    cluster = start_application(3, 8, CLASSES=TOTALS % 1)
    for index in range(10):
        close_new_wallet(cluster, "wallet/%d" % index)
    with open(WORK_DIRECTORY + "/RebuildLoop.java", "w") as file:
        file.write(CLIENT)
    options = ["-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", PRODUCT_DIRECTORY + "/lib/*"]
    client = subprocess.Popen(
        [JAVA_HOME + "/bin/java", *options, WORK_DIRECTORY + "/RebuildLoop.java", cluster.addresses],
        stdout=open(WORK_DIRECTORY + "/results", "w"),
        stderr=subprocess.STDOUT,
    )
    atexit.register(client.kill)
    wait_until(read_results, 60, "a first rebuild")
    deadline, drain_count = get_time() + DURATION_SECONDS, 0
    while get_time() < deadline and not any(result.startswith("STALE_EPOCH") for result in read_results()):
        if not IS_CONTROL:
            address = cluster.addresses.split(",")[drain_count % 3]
            cluster.run_checked("cluster", "drain", address)
            cluster.run_checked("cluster", "drain", address, "--cancel")
            drain_count += 1
        time.sleep(1)
    client.kill()
    results = read_results()
    failures = [result for result in results if result.startswith("STALE_EPOCH")]
    log_message("Rows:", cluster.read_rows("totals"))
    counts = dict(collections.Counter(result.split()[0] for result in results))
    return not failures, "no STALE_EPOCH", "%s in %d drains; %s" % (counts, drain_count, failures[:1])


run_reproduction(reproduce)
