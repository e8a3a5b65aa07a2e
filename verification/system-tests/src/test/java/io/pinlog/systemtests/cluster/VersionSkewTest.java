package io.pinlog.systemtests.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.MetadataCommand;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testsupport.faults.DiskFaults;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Newer clients and changing releases neither stop a replica nor make the replicas differ. */
final class VersionSkewTest {
  private static final UnknownFieldSet NEWER_FIELD =
      UnknownFieldSet.newBuilder()
          .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build();

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.setPartitionCount(4));

  private final RequestExecutor executor = CLUSTER.getClient().withTimeout(Duration.ofMinutes(2));

  @Test
  void replicasAgreeAfterUnknownCommandsTakeoversAndAStateTransfer() throws IOException {
    LocalCluster cluster = CLUSTER.getCluster();
    DeployClient deploys = new DeployClient(CLUSTER.getClient());
    Path nextRelease = Examples.getReleaseJar("counter-v2");
    AuditedLoad.deployCounter(CLUSTER.getClient());
    try (AuditedLoad load = new AuditedLoad(CLUSTER.getClient(), "load")) {
      sendUnknownCommands();

      // The paused owner resumes with writes of the old release in flight.
      cluster.getNode(1).pause();
      try {
        Futures.await(deploys.deployTakeover(nextRelease));
        sendUnknownCommands();
      } finally {
        cluster.getNode(1).resume();
      }
      cluster.waitUntilHealthy();

      // The node misses a rollback, and receives the state of the release after it.
      cluster.getNode(2).kill();
      DiskFaults.wipeDirectory(cluster.getNode(2));
      Futures.await(deploys.rollBackApplication("counter"));
      load.writeRecords(1_000);
      cluster.getNode(2).start();
      cluster.waitUntilHealthy();
      Futures.await(deploys.deployTakeover(nextRelease));

      assertThat(CLUSTER.runCommand("cluster", "scrub").requireSuccess().output())
          .contains(": 0 repaired");
      assertThat(cluster.getNode(2).getLogFile()).content().contains("IMPORT_COMPLETED");
      load.assertNoViolations();
    }
  }

  /** Some of these are refused before the log, and the others by every replica. */
  private void sendUnknownCommands() {
    for (Request.Builder request :
        List.of(
            Request.newBuilder().setUnknownFields(NEWER_FIELD),
            Request.newBuilder()
                .setStoreCommand(StoreCommand.newBuilder().setUnknownFields(NEWER_FIELD)),
            Request.newBuilder()
                .setImportCommand(ImportCommand.newBuilder().setUnknownFields(NEWER_FIELD)),
            Request.newBuilder()
                .setMetadataCommand(MetadataCommand.newBuilder().setUnknownFields(NEWER_FIELD)))) {
      for (GroupInfo group :
          Futures.await(new ClusterClient(executor).getClusterMap()).getGroupsList()) {
        Request command = request.setGroupId(group.getGroupId()).build();
        assertThatThrownBy(() -> Futures.await(executor.execute(command)))
            .isInstanceOfSatisfying(
                PinlogException.class,
                failure ->
                    assertThat(failure.getCode())
                        .isIn(ErrorCode.INVALID_ARGUMENT, ErrorCode.NOT_FOUND));
      }
    }
  }
}
