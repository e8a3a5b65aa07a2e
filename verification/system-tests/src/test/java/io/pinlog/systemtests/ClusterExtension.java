package io.pinlog.systemtests;

import com.google.common.io.MoreFiles;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Runs a cluster of real processes: one for the class when registered in a static field, otherwise
 * one for each test. After a failure, its logs and data stay under {@code target/clusters}.
 */
public final class ClusterExtension
    implements BeforeAllCallback, AfterAllCallback, BeforeEachCallback, AfterEachCallback {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(3);

  private final Consumer<LocalClusterOptions> configurer;
  private boolean sharedByClass;
  private boolean failed;
  private LocalCluster cluster;
  private PinlogClient client;

  public ClusterExtension() {
    this(options -> {});
  }

  public ClusterExtension(Consumer<LocalClusterOptions> configurer) {
    this.configurer = configurer;
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public PinlogClient getClient() {
    return client;
  }

  /** Runs a {@code pinlog} command against the cluster, and waits for it to exit. */
  public CliProcess.Result runCommand(String... arguments) {
    return startCommand(Map.of(), arguments).awaitResult(COMMAND_TIMEOUT);
  }

  /** Splits a partition, and returns the child's group ID. */
  public int splitPartition(int groupId) {
    return runCommand("cluster", "split", String.valueOf(groupId), "--json")
        .requireSuccess()
        .parseJson()
        .get("childGroupId")
        .asInt();
  }

  public CliProcess startCommand(Map<String, String> extraEnvironment, String... arguments) {
    Map<String, String> environment = new HashMap<>(extraEnvironment);
    environment.putIfAbsent("PINLOG_ADDRESS", cluster.getAddresses());
    environment.putIfAbsent("LC_ALL", "C.UTF-8");
    return new CliProcess(cluster.getDirectory(), environment, arguments);
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    sharedByClass = true;
    startCluster(context);
  }

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    if (!sharedByClass) {
      startCluster(context);
    }
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    failed |= context.getExecutionException().isPresent();
    if (!sharedByClass) {
      stopCluster();
    }
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    failed |= context.getExecutionException().isPresent();
    stopCluster();
  }

  private void startCluster(ExtensionContext context) throws IOException {
    Path parentDirectory = Files.createDirectories(Path.of("target", "clusters"));
    LocalClusterOptions options =
        new LocalClusterOptions(
            Files.createTempDirectory(
                parentDirectory, context.getRequiredTestClass().getSimpleName()));
    configurer.accept(options.setSmallJvms(true));
    cluster = LocalCluster.start(options);
    client = cluster.connectClient();
  }

  private void stopCluster() throws IOException {
    if (cluster == null) {
      return;
    }
    client.close();
    cluster.close();
    if (!failed) {
      MoreFiles.deleteRecursively(cluster.getDirectory());
    }
  }
}
