#!/usr/bin/env python3
"""A consumer never gets the records of a partition whose leader is 300 ms further away, while a near partition has a steady flow.
CONTROL=1 uses 100 ms."""

# Intermittent: it depends on the speed of the machine.
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
import queue
import socket
from importing import *

DELAY_SECONDS = 0.1 if IS_CONTROL else 0.3
SOURCE = """
import io.pinlog.api.v1.*; import io.pinlog.client.*; import java.time.*; import java.util.*;
public class Consumer {
  public static void main(String[] arguments) throws Exception {
    try (PinlogClient client = PinlogClient.connect(arguments[0])) {
      GroupConsumer consumer = new ConsumerGroupClient(client).openConsumer("billing");
      Map<String, Integer> counts = new TreeMap<>();
      for (long endMs = System.currentTimeMillis() + 40_000; System.currentTimeMillis() < endMs; ) {
        ConsumerBatch batch = consumer.pollBatch(Duration.ofSeconds(5));
        batch.getChangesList().forEach(change -> counts.merge(change.getStreamId(), 1, Integer::sum));
        if (batch.getChangesCount() > 0) consumer.acknowledgeBatch(batch.getReceipt());
      }
      System.out.println("RESULT " + counts);
    }
  }
}"""
link = {"distant_index": None, "client_pid": None}


def is_client_port(port):
    if link["client_pid"] is None:
        return False
    sockets = subprocess.getoutput("ls -l /proc/%d/fd" % link["client_pid"])
    rows = [
        line.split()
        for table in ("tcp", "tcp6")
        if os.path.exists("/proc/net/" + table)
        for line in open("/proc/net/" + table).readlines()[1:]
    ]
    return any(int(row[1].split(":")[1], 16) == port and "socket:[%s]" % row[9] in sockets for row in rows)


def copy_bytes(source, target, delay_seconds):
    chunks = queue.Queue()

    def write_chunks():
        try:
            while item := chunks.get():
                time.sleep(max(0, item[0] - get_time()))
                target.sendall(item[1])
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    threading.Thread(target=write_chunks, daemon=True).start()
    try:
        while chunk := source.recv(65536):
            chunks.put((get_time() + delay_seconds, chunk))
    except OSError:
        pass
    chunks.put(None)


def accept_connections(listener, index):
    while True:
        source, (_, port) = listener.accept()
        try:
            target = socket.create_connection(("127.0.0.1", BASE_PORT + index))
        except OSError:
            source.close()
            continue
        delay_seconds = DELAY_SECONDS if index == link["distant_index"] and is_client_port(port) else 0
        for arguments in ((source, target, 0), (target, source, delay_seconds)):
            arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def reproduce():
    installation, directory = os.path.abspath(sys.argv[1]), create_work_directory("distant")
    for index in range(3):
        threading.Thread(
            target=accept_connections,
            args=(socket.create_server(("127.0.0.1", BASE_PORT + 5 + index)), index),
            daemon=True,
        ).start()
    cluster = Cluster(installation, directory, BASE_PORT, 3, advertise_offset=5).start_cluster(4)
    cluster.run_checked("consumer-group", "create", "billing")
    stream_ids = [
        next("scan/%d" % key for key in range(99) if compute_bucket(key, "scan/") // 64 == index) for index in range(4)
    ]
    epochs = {
        stream_id: cluster.call_api("/v1/streams/%s/handoff" % stream_id, {"owner": "writer"})[1]["epoch"]
        for stream_id in stream_ids
    }
    time.sleep(5)

    def read_leaders():
        """Groups 1 to 4 have the slots in ascending order."""
        leaders = {
            replica["groupId"]: int(node["node"]["address"].split(":")[1]) - BASE_PORT - 5
            for node in cluster.get_status()["nodes"]
            for replica in node["replicas"]
            if replica["serving"]
        }
        return [leaders[group_id] for group_id in range(1, 5)]

    leaders = read_leaders()
    link["distant_index"] = leaders[0]
    near_id = next(stream_id for stream_id, leader in zip(stream_ids, leaders) if leader != leaders[0])

    def append_record(stream_id, position):
        cluster.call_api(
            "/v1/streams/%s/records" % stream_id,
            {
                "epoch": epochs[stream_id],
                "expectedPosition": position,
                "records": [{"requestId": str(position), "type": "Scanned", "schemaVersion": 1, "data": {}}],
            },
        )

    append_record(stream_ids[0], 0)
    with open(directory + "/Consumer.java", "w") as file:
        file.write(SOURCE)
    consumer = subprocess.Popen(
        [
            JAVA_HOME + "/bin/java",
            "-Xmx256m",
            "-cp",
            installation + "/lib/*",
            directory + "/Consumer.java",
            cluster.addresses,
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    atexit.register(consumer.kill)
    link["client_pid"], position = consumer.pid, 0
    while consumer.poll() is None:
        append_record(near_id, position)
        position += 1
        time.sleep(0.05)
    counts = consumer.stdout.read().split("RESULT ")[1].strip()
    assert near_id + "=" in counts, "Expected records of the near partition, found " + counts
    return (
        stream_ids[0] + "=" in counts,
        "the one record of %s within 40 s" % stream_ids[0],
        "%s; leaders %s, then %s" % (counts, leaders, read_leaders()),
    )


run_reproduction(reproduce)
