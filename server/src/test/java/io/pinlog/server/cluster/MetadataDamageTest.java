package io.pinlog.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.pinlog.api.v1.NodeFile;
import io.pinlog.storage.wal.ChecksummedFile;
import io.pinlog.storage.wal.DiskDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged metadata on one node makes it neither lead with that state nor delete a replica. */
class MetadataDamageTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"node", "node\\.copy", "wal/.*\\.wal", "groups/0/manifest", "groups/0/.*\\.run"})
  void nodeRepairsItselfAndKeepsEveryReplica(String filePattern, @TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startCluster(3);
      long preferredLeaderId = cluster.getStatus().getGroups(0).getGroup().getReplicaNodeIds(0);
      TestNode node =
          cluster.nodes.stream()
              .filter(candidate -> candidate.node.getNodeId() == preferredLeaderId)
              .findFirst()
              .orElseThrow();

      for (boolean truncate : List.of(false, true)) {
        node.stop();
        List<Path> partitionFiles = listFiles(node, "groups/[12]/manifest");
        for (Path file : listFiles(node, filePattern)) {
          byte[] content = Files.readAllBytes(file);
          content[10] ^= 1;
          Files.write(file, truncate ? Arrays.copyOf(content, 10) : content);
        }
        node.start();

        TestCluster.awaitCondition()
            .until(
                () -> node.node.getLedGroups().stream().anyMatch(group -> group.getGroupId() == 0));
        cluster.writeKeys();
        cluster.assertKeysArePresent();
        cluster.waitUntilHealthy(3);
        assertThat(cluster.getStatus().getMapVersion()).isEqualTo(1);
        assertThat(partitionFiles).allMatch(Files::exists);
      }
    }
  }

  @Test
  void groupStartsOnlyFromAMemberThatKeptItsData(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
      cluster.startCluster(3);
      for (TestNode node : cluster.nodes) {
        ChecksummedFile file =
            new ChecksummedFile(DiskDirectory.open(node.dataDirectory), "node", 1);
        TestCluster.awaitCondition()
            .until(() -> NodeFile.parseFrom(file.loadContent()).getStartedGroupIdsCount() == 3);
      }
      cluster.nodes.forEach(TestNode::stop);
      List<String> names = List.of("wal", "groups");
      for (TestNode node : cluster.nodes) {
        Path copy = Files.createDirectory(directory.resolve(node.dataDirectory.getFileName()));
        for (String name : names) {
          Files.move(node.dataDirectory.resolve(name), copy.resolve(name));
        }
      }
      cluster.startNodes();

      // The campaigns of a new group start at once, and its election timeout is below 1 s.
      TestCluster.awaitCondition()
          .during(Duration.ofSeconds(2))
          .failFast(
              () -> assertThat(cluster.nodes).allMatch(node -> node.node.getLedGroups().isEmpty()))
          .until(() -> true);

      TestNode restored = cluster.nodes.getLast();
      restored.stop();
      for (String name : names) {
        MoreFiles.deleteRecursively(restored.dataDirectory.resolve(name));
        Files.move(
            directory.resolve(restored.dataDirectory.getFileName()).resolve(name),
            restored.dataDirectory.resolve(name));
      }
      restored.start();
      cluster.waitUntilHealthy(3);
      cluster.assertKeysArePresent();
    }
  }

  private static List<Path> listFiles(TestNode node, String pattern) throws IOException {
    try (Stream<Path> paths = Files.walk(node.dataDirectory)) {
      List<Path> files =
          paths
              .filter(path -> node.dataDirectory.relativize(path).toString().matches(pattern))
              .toList();
      assertThat(files).isNotEmpty();
      return files;
    }
  }
}
