package io.pinlog.systemtests.cluster;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.Request;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testsupport.faults.DiskFaults;
import io.pinlog.testsupport.faults.NextBuild;
import io.pinlog.testsupport.faults.RollingUpgrade;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Upgrades real processes from this build to {@link NextBuild}. */
final class RollingUpgradeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String REFUSAL = "requires feature level " + NextBuild.FEATURE_LEVEL;

  @RegisterExtension
  final ClusterExtension extension = new ClusterExtension(options -> options.setPartitionCount(4));

  @Test
  void newFormatsAppearOnlyAfterFinalizationWhichEndsRollback() throws IOException {
    LocalCluster cluster = extension.getCluster();
    List<LocalNode> nodes = cluster.getNodes();
    LocalNode node = nodes.getFirst();
    Path nextBuild = NextBuild.compileBuild(cluster.getDirectory());
    AuditedLoad.deployCounter(extension.getClient());
    try (AuditedLoad load = new AuditedLoad(extension.getClient(), "load")) {
      RollingUpgrade.restartNodes(nodes.subList(0, 2), nextBuild);
      assertThat(node.getLogFile()).content().contains("replayed a sample of 1 logic versions");
      assertThat(extension.runCommand("cluster", "status").output()).contains("-next");
      CliProcess.Result refused = extension.runCommand("cluster", "finalize-upgrade");
      assertThat(refused.exitCode()).isEqualTo(1);
      assertThat(refused.errorOutput()).contains("CONFLICT", nodes.get(2).getAddress());
      assertThat(writesNewFormat()).isFalse();
      assertReplicasAreEqual();

      RollingUpgrade.restartNodes(nodes.subList(2, 3), nextBuild);
      assertThat(writesNewFormat()).isFalse();
      RollingUpgrade.restartNodes(List.of(node), null);
      assertReplicasAreEqual();
      node.pause();
      DiskFaults.saveCopy(node);
      RollingUpgrade.restartNodes(List.of(node), nextBuild);

      JsonNode result =
          extension
              .runCommand("cluster", "finalize-upgrade", "--json")
              .requireSuccess()
              .parseJson();
      assertThat(result.get("featureLevel").asInt()).isEqualTo(NextBuild.FEATURE_LEVEL);
      assertThat(Polling.waitUntil(this::writesNewFormat, TIMEOUT)).isTrue();

      // After a crash, opening the log or a store would change files.
      node.kill();
      Map<Path, ByteString> hashes = hashFiles(node.getDataDirectory());
      assertOldBuildStops(node);
      assertThat(hashFiles(node.getDataDirectory())).isEqualTo(hashes);

      // Neither an old nor an empty directory has the new level, so the node learns it from a peer.
      DiskFaults.restoreCopy(node);
      assertOldBuildStops(node);
      // The node's map reaches the new level before its replicas have applied the entries of the
      // old.
      node.setBuildDirectory(nextBuild);
      node.start();
      assertReplicasAreEqual();
      node.kill();
      DiskFaults.wipeDirectory(node);
      assertOldBuildStops(node);
      load.assertNoViolations();
    }
  }

  private boolean writesNewFormat() {
    String key = "test/" + UUID.randomUUID();
    Request.Builder write = Request.newBuilder().setGroupId(Protocol.METADATA_GROUP_ID);
    write.getMetadataCommandBuilder().setRequestId(key).addEntriesBuilder().setKey(key);
    return await(extension.getClient().execute(write.build(), TIMEOUT))
        .getUnknownFields()
        .hasField(NextBuild.NEW_RESPONSE_FIELD_NUMBER);
  }

  private void assertReplicasAreEqual() {
    extension.getCluster().waitUntilHealthy();
    assertThat(extension.runCommand("cluster", "scrub").requireSuccess().output())
        .contains(": 0 repaired");
  }

  private static void assertOldBuildStops(LocalNode node) throws IOException {
    int logLength = Files.readString(node.getLogFile()).length();
    node.setBuildDirectory(null);
    node.start();
    assertThat(Polling.waitUntil(() -> !node.isRunning(), TIMEOUT)).isTrue();
    assertThat(Files.readString(node.getLogFile()).substring(logLength))
        .contains(REFUSAL)
        .doesNotContainIgnoringCase("corrupt");
  }

  private static Map<Path, ByteString> hashFiles(Path directory) throws IOException {
    Map<Path, ByteString> hashes = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        hashes.put(file, Hashes.computeSha256(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }
}
