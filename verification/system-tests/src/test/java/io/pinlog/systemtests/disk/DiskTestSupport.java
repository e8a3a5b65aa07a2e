package io.pinlog.systemtests.disk;

import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.NodeHttp;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.awaitility.Awaitility;

/** Observes the nodes of a cluster. */
public final class DiskTestSupport {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private DiskTestSupport() {}

  public static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().atMost(TIMEOUT).until(condition);
  }

  static ClusterStatus getStatus(ClusterExtension cluster) {
    return Futures.await(new ClusterClient(cluster.getClient().withTimeout(TIMEOUT)).getStatus());
  }

  public static double readMetric(LocalNode node, String name) {
    try {
      return NodeHttp.fetchText(node.getAddress(), "/metrics")
          .lines()
          .filter(line -> line.startsWith(name + " "))
          .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
          .findFirst()
          .orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static long countLogLines(LocalNode node, String pattern) throws IOException {
    return Files.readAllLines(node.getLogFile()).stream()
        .filter(Pattern.compile(pattern).asPredicate())
        .count();
  }
}
