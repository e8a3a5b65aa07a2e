package io.pinlog.systemtests.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.ClusterFile;
import io.pinlog.local.cluster.FreePorts;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.systemtests.DirectoryCopies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartCommandTest {
  private final Path directory;

  StartCommandTest(@TempDir Path directory) {
    this.directory = directory;
  }

  @AfterEach
  void stopCluster() {
    runCommand("cluster", "stop", "--data-dir=" + directory);
  }

  @Test
  void existingClusterKeepsItsNodeAndPartitionCounts() {
    String directoryOption = "--data-dir=" + directory;
    runCommand(
            "cluster", "start", directoryOption, "--nodes=1", "--partitions=4", reserveBasePort())
        .requireSuccess();

    JsonNode nodes =
        runCommand("cluster", "start", directoryOption, "--json")
            .requireSuccess()
            .parseJson()
            .path("nodes");
    assertThat(nodes).hasSize(1);
    String address = nodes.path(0).path("address").asText();
    JsonNode status =
        runCommand("cluster", "status", "--address", address, "--json")
            .requireSuccess()
            .parseJson();
    assertThat(status.path("groups")).as("4 partitions and the metadata group").hasSize(5);
    assertThat(runCommand("cluster", "start", directoryOption, "--nodes=3").errorOutput())
        .contains("expected a cluster of 3 nodes, found one of 1");
  }

  @Test
  void restartUsesTheCurrentBuild() throws IOException {
    String directoryOption = "--data-dir=" + directory;
    runCommand("cluster", "start", directoryOption, "--nodes=1", reserveBasePort())
        .requireSuccess();
    runCommand("cluster", "stop", directoryOption).requireSuccess();
    ClusterFile.Node original = ClusterFile.readFrom(directory).nodes().getFirst();
    String classPath = original.command().get(original.command().indexOf("-cp") + 1);
    Path clusterFile = directory.resolve("cluster.json");
    Files.writeString(
        clusterFile,
        Files.readString(clusterFile).replace(classPath, directory + "/previous-build/lib/*"));

    runCommand("cluster", "start", directoryOption).requireSuccess();

    ClusterFile.Node restarted = ClusterFile.readFrom(directory).nodes().getFirst();
    assertThat(restarted.id()).isEqualTo(original.id());
    assertThat(restarted.command()).contains(classPath);
  }

  @Test
  void copiedDirectoryRunsOnItsOwnFiles(@TempDir Path parent) throws IOException {
    Path original = parent.resolve("original");
    runCommand(
            "cluster",
            "start",
            "--data-dir=" + original,
            "--nodes=1",
            "--secure",
            reserveBasePort())
        .requireSuccess();
    runCommand("cluster", "stop", "--data-dir=" + original).requireSuccess();
    Path copy = parent.resolve("copy");
    DirectoryCopies.copyDirectory(original, copy);

    try {
      runCommand("cluster", "start", "--data-dir=" + copy).requireSuccess();

      assertThat(ClusterFile.readFrom(copy).nodes().getFirst().command())
          .containsSequence("--data-dir", copy.resolve("node-1").toString())
          .noneMatch(argument -> argument.startsWith(original.toString()));
      assertThat(LocalCluster.stopCluster(original)).as("running nodes of the original").isZero();
    } finally {
      runCommand("cluster", "stop", "--data-dir=" + copy);
    }
  }

  private CliProcess.Result runCommand(String... arguments) {
    return new CliProcess(directory, Map.of(), arguments).awaitResult(Duration.ofMinutes(5));
  }

  /** The command's own reservation would end with it, and another test could then take the port. */
  private static String reserveBasePort() {
    return "--base-port=" + FreePorts.reservePort();
  }
}
