package io.pinlog.cli.local;

import io.pinlog.api.Protocol;
import io.pinlog.cli.JsonOutput;
import io.pinlog.cli.TextTable;
import io.pinlog.client.Addresses;
import io.pinlog.harness.cluster.ClusterFile;
import io.pinlog.harness.cluster.LocalCluster;
import io.pinlog.harness.cluster.LocalClusterOptions;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster start}. */
@Command(
    name = "start",
    description =
        "Start a cluster of local processes, or restart a stopped one, and return when it is ready.")
public final class StartCommand implements Runnable {
  @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int nodeCount = 3;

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

  @Option(names = "--json", description = "Print the content of cluster.json.")
  private boolean json;

  @Override
  public void run() {
    LocalCluster.start(
            new LocalClusterOptions(directory).setNodeCount(nodeCount).setBasePort(basePort))
        .detach();
    ClusterFile clusterFile = ClusterFile.readFrom(directory);
    if (json) {
      JsonOutput.printJson(clusterFile);
      return;
    }
    TextTable table = new TextTable("NODE", "ADDRESS", "PID");
    clusterFile.nodes().forEach(node -> table.addRow(node.id(), node.address(), node.pid()));
    System.out.println(table);
  }
}
