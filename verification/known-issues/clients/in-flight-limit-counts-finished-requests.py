#!/usr/bin/env python3
"""With setMaxInFlightRequests(N), a caller that never has more than N requests pending gets OVERLOADED.

The client still counts a request while its future's callbacks run. Each of 8 chains sends its next read from the callback
of the previous one, under a limit of 8. With CONTROL=1 the limit is 16.
"""
import os, subprocess, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *
from reproduction import *

SOURCE = """
import io.pinlog.api.*; import io.pinlog.client.*; import java.util.concurrent.*; import java.util.stream.*;
public class Reader {
  static CompletableFuture<String> readRepeatedly(StoreClient store, int count) {
    return count == 0 ? CompletableFuture.completedFuture("OK") : store.loadHead("order/a").thenCompose(head -> readRepeatedly(store, count - 1));
  }
  public static void main(String[] arguments) {
    try (PinlogClient client = PinlogClient.newBuilder(arguments[0]).setMaxInFlightRequests(Integer.parseInt(arguments[1])).build()) {
      var chains = IntStream.range(0, 8).mapToObj(index -> readRepeatedly(new StoreClient(client), 50)).toList();
      chains.forEach(chain -> System.out.println(chain.exceptionally(error -> PinlogException.from(error).getCode().name()).join()));
    }
  }
}"""


def reproduce(product_directory):
    directory = create_work_directory("in-flight")
    cluster = Cluster(product_directory, directory, BASE_PORT, node_count=1).start_cluster(1)
    require_success(cluster.call_api("/v1/streams/order/a/handoff", {"owner": "writer"}))
    with open(directory + "/Reader.java", "w") as file:
        file.write(SOURCE)
    results = subprocess.run(
        [
            JAVA_HOME + "/bin/java",
            "-Xmx256m",
            "-cp",
            product_directory + "/lib/*",
            directory + "/Reader.java",
            cluster.addresses,
            "16" if CONTROL else "8",
        ],
        check=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    ).stdout.split()[-8:]
    return results == ["OK"] * 8, "OK for each of the 8 chains", results


run_reproduction(reproduce)
