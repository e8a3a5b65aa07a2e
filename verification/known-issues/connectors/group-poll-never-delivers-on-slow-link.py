#!/usr/bin/env python3
"""On a link of 8 Mbit/s, the Java client's consumer never gets a record of 3 MiB, or any later one of its partition, and reports no error.
A cursor of the same client reads it in 3 s. CONTROL=1 uses 24 Mbit/s."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
import socket
from importing import *

BYTES_PER_SECOND = 3_000_000 if IS_CONTROL else 1_000_000
RECORD_COUNT, RECORD_BYTES = int(os.environ.get("RECORD_COUNT", 1)), int(os.environ.get("RECORD_BYTES", 3 << 20))
BYTES_PER_SECOND = int(os.environ.get("BYTES_PER_SECOND", BYTES_PER_SECOND))
SOURCE = """
import io.pinlog.api.v1.*; import io.pinlog.client.*; import java.time.*; import java.util.*;
public class Consumer {
  public static void main(String[] arguments) throws Exception {
    int expectedCount = Integer.parseInt(arguments[1]);
    try (PinlogClient client = PinlogClient.connect(arguments[0])) {
      Subscription subscription = Subscription.open(client, List.of("scan"));
      int cursorCount = 0, groupCount = 0;
      for (int poll = 0; poll < 3 && cursorCount < expectedCount; poll++) cursorCount += subscription.pollChanges(Duration.ofSeconds(10)).size();
      GroupConsumer consumer = new ConsumerGroupClient(client).openConsumer("billing");
      for (int poll = 0; poll < 3 && groupCount < expectedCount; poll++) {
        ConsumerBatch batch = consumer.pollBatch(Duration.ofSeconds(15));
        if (batch.getChangesCount() > 0) consumer.acknowledgeBatch(batch.getReceipt());
        groupCount += batch.getChangesCount();
      }
      System.out.println("RESULT " + cursorCount + " " + groupCount);
    }
  }
}"""
link = {"is_limited": False, "byte_count": 0}


def copy_bytes(source, target, is_download):
    try:
        while chunk := source.recv(16384):
            if is_download and link["is_limited"]:
                link["byte_count"] += len(chunk)
                time.sleep(len(chunk) / BYTES_PER_SECOND)
            target.sendall(chunk)
    except OSError:
        pass
    source.close(), target.close()


def accept_connections(listener):
    while True:
        source = listener.accept()[0]
        try:
            target = socket.create_connection(("127.0.0.1", BASE_PORT))
        except OSError:
            source.close()
            continue
        for arguments in ((source, target, False), (target, source, True)):
            arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def reproduce():
    installation, directory = os.path.abspath(sys.argv[1]), create_work_directory("slow-link")
    threading.Thread(
        target=accept_connections, args=(socket.create_server(("127.0.0.1", BASE_PORT + 5)),), daemon=True
    ).start()
    cluster = Cluster(installation, directory, BASE_PORT, 1, advertise_offset=5).start_cluster(1)
    epoch = cluster.call_api("/v1/streams/scan/a/handoff", {"owner": "writer"})[1]["epoch"]
    records = [
        {"requestId": str(index), "type": "Scanned", "schemaVersion": 1, "data": os.urandom(size // 2).hex()}
        for index, size in enumerate([RECORD_BYTES] * RECORD_COUNT + [10])
    ]
    assert (
        cluster.call_api("/v1/streams/scan/a/records", {"epoch": epoch, "expectedPosition": 0, "records": records})[0]
        == 200
    )
    cluster.run_checked("consumer-group", "create", "billing")
    with open(directory + "/Consumer.java", "w") as file:
        file.write(SOURCE)
    link["is_limited"] = True
    output = subprocess.run(
        [
            JAVA_HOME + "/bin/java",
            "-Xmx256m",
            "-cp",
            installation + "/lib/*",
            directory + "/Consumer.java",
            cluster.addresses,
            str(len(records)),
        ],
        stdout=subprocess.PIPE,
        text=True,
        check=True,
        timeout=150,
    ).stdout
    cursor_count, group_count = map(int, output.split("RESULT ")[1].split()[:2])
    assert cursor_count == len(records), "Expected %d records from the cursor, found %d" % (len(records), cursor_count)
    return (
        group_count == len(records),
        "%d records from the group" % len(records),
        "%d records, no error, %d MiB downloaded; status %s"
        % (group_count, link["byte_count"] >> 20, cluster.call_api("/v1/consumer-groups/billing")[1]),
    )


run_reproduction(reproduce)
