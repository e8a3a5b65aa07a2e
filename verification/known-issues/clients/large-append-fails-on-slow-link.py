#!/usr/bin/env python3
"""On an 8 Mbit/s link, the Java client cannot append one event of 4 MiB, which takes 4.2 s of its 30 s timeout to upload.

Pings queue behind the upload, so after 500 ms the node counts as silent, and the client uploads the request to the other two
replicas as well. The three copies share the link, and each connection is closed after 10 s, before its copy is complete.
With CONTROL=1 the same 4 MiB are sent as 16 appends.
"""
import os, subprocess, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *
from link_proxy import LinkProxy
from reproduction import *

PROXY_OFFSET = 5
SOURCE = """
import com.google.protobuf.ByteString; import io.pinlog.api.*; import io.pinlog.api.v1.*; import io.pinlog.client.*;
public class Writer {
  public static void main(String[] arguments) {
    try (PinlogClient client = PinlogClient.connect(arguments[0])) {
      StoreClient store = new StoreClient(client);
      for (int index = 0; index < 30; index++) Futures.await(store.acquireStream("scan/" + index, "writer"));
      int appendCount = Integer.parseInt(arguments[1]);
      for (int attempt = 0; attempt < 2; attempt++) {
        String streamId = "scan/large" + attempt, result = "OK";
        long startMs = System.currentTimeMillis();
        try {
          long epoch = Futures.await(store.acquireStream(streamId, "writer"));
          for (int position = 0; position < appendCount; position++) {
            AppendRequest.Builder append = AppendRequest.newBuilder().setStreamId(streamId).setEpoch(epoch).setExpectedPosition(position);
            append.addRecordsBuilder().setRequestId("r" + position).getPayloadBuilder().setType("Scanned")
                .setData(ByteString.copyFrom(new byte[(4 << 20) / appendCount]));
            Futures.await(store.appendRecords(append.build()));
          }
        } catch (PinlogException e) {
          result = e.getCode() + " " + e.getFailure().getMessage();
        }
        System.out.println("RESULT " + result + " (" + (System.currentTimeMillis() - startMs) + " ms)");
      }
    }
  }
}"""


def reproduce(product_directory):
    directory = create_work_directory("slow-link")
    cluster = Cluster(product_directory, directory, BASE_PORT, advertise_offset=PROXY_OFFSET)
    proxy = LinkProxy(cluster.ports, PROXY_OFFSET)
    cluster.start_cluster(8)
    with open(directory + "/Writer.java", "w") as file:
        file.write(SOURCE)
    proxy.upload_bytes_per_second = 1_000_000
    writer = subprocess.Popen(
        [
            JAVA_HOME + "/bin/java",
            "-Xmx512m",
            "-cp",
            product_directory + "/lib/*",
            directory + "/Writer.java",
            cluster.addresses,
            "16" if CONTROL else "1",
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    atexit.register(writer.kill)
    codes = []
    for line in writer.stdout:
        if line.startswith("RESULT "):
            log_message(line[7:-1], "- uploaded %d MiB" % (proxy.uploaded_bytes >> 20))
            codes.append(line.split()[1])
            proxy.uploaded_bytes = 0
    if len(codes) != 2:
        raise RuntimeError("Expected 2 results from the writer, got %s" % codes)
    return codes == ["OK", "OK"], "OK for both streams", codes


run_reproduction(reproduce)
