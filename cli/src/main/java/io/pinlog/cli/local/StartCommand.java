package io.pinlog.cli.local;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.cli.JsonOutput;
import io.pinlog.cli.TextTable;
import io.pinlog.client.Addresses;
import io.pinlog.client.Credentials;
import io.pinlog.local.cluster.ClusterFile;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.SmallJvms;
import io.pinlog.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster start}. */
@Command(
    name = "start",
    description =
        "Start a cluster of local processes, or restart a stopped one, and return when it is ready.")
public final class StartCommand implements Callable<Integer> {
  private static final int DEFAULT_NODE_COUNT = 3;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Default: " + DEFAULT_NODE_COUNT + ", or the size of the cluster in DIR.")
  private @Nullable Integer requestedNodeCount;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "Holds cluster.json and each node's data and log.")
  private Path directory = Path.of("");

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The first of N consecutive ports; 0 selects free ports. Default: ${DEFAULT-VALUE}.")
  private int basePort = Addresses.parseAddress(Protocol.DEFAULT_ADDRESS).getPort();

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "The partition count of a new cluster, as in `cluster init`.")
  private int partitionCount;

  @Option(
      names = "--secure",
      description = "Require TLS and tokens. Writes ca.pem and admin.token to DIR/security.")
  private boolean secure;

  @Option(names = "--json", description = "Print the content of cluster.json.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    int nodeCount = resolveNodeCount();
    LocalClusterOptions options =
        new LocalClusterOptions(directory)
            .setNodeCount(nodeCount)
            .setPartitionCount(partitionCount)
            .setBasePort(basePort)
            .setSmallJvms(SmallJvms.isRecommended(nodeCount));
    options.addJavaOptions(
        Splitter.on(CharMatcher.whitespace())
            .omitEmptyStrings()
            .splitToList(System.getenv().getOrDefault("PINLOG_JAVA_OPTIONS", ""))
            .toArray(String[]::new));
    configureSecurity(options);
    LocalCluster.start(options).detach();
    ClusterFile clusterFile = ClusterFile.readFrom(directory);
    if (json) {
      JsonOutput.printJson(clusterFile);
      return 0;
    }
    TextTable table = new TextTable("NODE", "ADDRESS", "PID");
    clusterFile.nodes().forEach(node -> table.addRow(node.id(), node.address(), node.pid()));
    System.out.println(table);
    return 0;
  }

  private int resolveNodeCount() {
    if (requestedNodeCount != null) {
      return requestedNodeCount;
    }
    return ClusterFile.existsIn(directory)
        ? ClusterFile.readFrom(directory).nodes().size()
        : DEFAULT_NODE_COUNT;
  }

  /** A cluster that was created with {@code --secure} stays secured when it is restarted. */
  private void configureSecurity(LocalClusterOptions options) throws IOException {
    CertificateAuthority authority = new CertificateAuthority(directory.resolve("security"));
    if (!Files.exists(authority.getCaFile())) {
      if (!secure) {
        return;
      }
      if (ClusterFile.existsIn(directory)) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "The cluster in %s was created without --secure".formatted(directory));
      }
      authority.createAuthority();
      authority.issueNodeCertificate(List.of("localhost"));
    }
    options.setSecurity(
        authority.getNodeDirectory("localhost"),
        Credentials.createForToken(
            authority.getCaFile(), Files.readString(authority.getAdminTokenFile())));
    System.err.printf(
        "Connect with --ca-file %s --token-file %s%n",
        authority.getCaFile(), authority.getAdminTokenFile());
  }
}
