package io.pinlog.cli.local;

import io.pinlog.cli.JsonOutput;
import io.pinlog.local.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster stop}. */
@Command(name = "stop", description = "Stop a local cluster. Its data stays.")
public final class StopCommand implements Runnable {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The directory given to `cluster start`.")
  private Path directory = Path.of("");

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  @Override
  public void run() {
    int stoppedNodeCount = LocalCluster.stopCluster(directory);
    if (json) {
      JsonOutput.printJson(Map.of("stoppedNodeCount", stoppedNodeCount));
    } else {
      System.out.println("Stopped " + stoppedNodeCount + " nodes.");
    }
  }
}
