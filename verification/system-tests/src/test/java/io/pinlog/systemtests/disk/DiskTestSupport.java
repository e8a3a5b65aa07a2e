package io.pinlog.systemtests.disk;

import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.awaitility.Awaitility;

/** Observes the nodes of a cluster. */
final class DiskTestSupport {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private DiskTestSupport() {}

  static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().atMost(TIMEOUT).until(condition);
  }

  static ClusterStatus getStatus(ClusterExtension cluster) {
    return Futures.await(new ClusterClient(cluster.getClient().withTimeout(TIMEOUT)).getStatus());
  }

  static double readMetric(LocalNode node, String name) {
    URI uri = URI.create("http://" + node.getAddress() + "/metrics");
    try (InputStream body = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8)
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
