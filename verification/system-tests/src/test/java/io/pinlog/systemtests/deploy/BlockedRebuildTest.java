package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A keyed projection whose pending build cannot finish in one of two partitions. */
class BlockedRebuildTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(2));

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Payload CLOSE_PAYLOAD =
      Payload.newBuilder()
          .setType("Close")
          .setSchemaVersion(1)
          .setData(ByteString.copyFromUtf8("{}"))
          .build();

  private final DeployClient deploys = new DeployClient(CLUSTER.getClient());
  private final ProjectionClient projections = new ProjectionClient(CLUSTER.getClient());
  private final RetentionClient retention = new RetentionClient(CLUSTER.getClient());

  /** Names the application, its stream type and its projection. */
  private String name;

  private int nextKey;

  @Test
  void refusedBuildDelaysNeitherDeletionsNorPurges() throws IOException {
    name = "erased";
    deployRelease(name, "version = 1", "1");
    String first = completeWorkflow(0);
    String second = completeWorkflow(0);
    blockRollback(first);

    await(new ClusterClient(CLUSTER.getClient()).purgeCluster());
    await(retention.deleteWorkflow(second));
    assertThat(readTotal()).isEqualTo(20);
  }

  @Test
  void rebuildThatWaitsForDiskSpaceDelaysNoDeletion() throws IOException {
    name = "full";
    deployRelease(name, "version = 1", "1");
    String streamId = completeWorkflow(0);
    await(projections.awaitRecord(name, streamId, 0, TIMEOUT));
    try {
      restartNode(List.of("-Dpinlog.disk.reserveBytes=" + (1L << 50)));
      await(projections.startRebuild(name));

      await(retention.deleteWorkflow(streamId));

      waitForPartitions(status -> !status.getRebuilding());
      assertThat(readTotal()).isEqualTo(1);
    } finally {
      restartNode(List.of());
    }
  }

  @Test
  void buildThatWaitsForDiskSpaceWritesNoLogEntries() throws IOException {
    name = "stalled";
    deployRelease(name, "version = 1", "1");
    completeWorkflow(0);
    deployRelease(name, "version = 2", "10");
    waitForPartitions(status -> status.getVersion() == 2 && !status.getRebuilding());
    StoreClient store = new StoreClient(CLUSTER.getClient());
    int groupId =
        await(new ClusterClient(CLUSTER.getClient()).listPartitions()).getFirst().getGroupId();
    try {
      restartNode(List.of("-Dpinlog.disk.reserveBytes=" + (1L << 50)));
      await(deploys.rollBackApplication(name));
      waitForPartitions(
          status ->
              status.getSlots().getStart() > 0
                  || status.getBuilds(1).getError().contains("disk space"));

      BooleanSupplier isLogIdle =
          () -> {
            long appliedIndex = await(store.getPartitionState(groupId)).getAppliedIndex();
            // Covers several retries of the build.
            Polling.sleepFor(Duration.ofSeconds(3));
            return await(store.getPartitionState(groupId)).getAppliedIndex() == appliedIndex;
          };
      assertThat(Polling.waitUntil(isLogIdle, TIMEOUT)).as("an idle log").isTrue();
    } finally {
      restartNode(List.of());
    }
    waitForPartitions(status -> status.getVersion() == 1 && !status.getRebuilding());
    assertThat(readTotal()).isEqualTo(1);
  }

  /** Version 2 stores a row of the first stream, and cannot pass the second while that exists. */
  @Test
  void buildThatWaitsForDiskSpaceAppliesDeletionsAndDelaysNoPurge() throws IOException {
    name = "purged";
    deployProjector(name, "version = 1", "");
    String first = completeWorkflow(0);
    String failing = completeWorkflow(1);
    // Only a stream of the same slot sees the row.
    String second =
        Stream.generate(() -> name + "/" + nextKey++)
            .filter(id -> Slots.computeSlot(id) == Slots.computeSlot(first))
            .findFirst()
            .orElseThrow();
    // The other partition keeps the build pending.
    deployProjector(
        name,
        "version = 2, forgetsDeletedStreams = true",
        """
        if (record.streamId().equals("%s") || rows.findRow("%s").isPresent()) {
          throw new IllegalStateException();
        }
        rows.putRow(record.streamId(), 1L);
        """
            .formatted(failing, first));
    waitUntilBuiltOrRefused(2);
    await(new WorkflowClient(CLUSTER.getClient()).sendSignal(second, "close", CLOSE_PAYLOAD));
    try {
      restartNode(List.of("-Dpinlog.disk.reserveBytes=" + (1L << 50)));
      await(retention.deleteWorkflow(first));
      await(retention.deleteWorkflow(failing));

      await(new ClusterClient(CLUSTER.getClient()).purgeCluster());

      waitForPartitions(
          status -> status.getSlots().getStart() > 0 || status.getBuilds(1).getIsDiskFull());
    } finally {
      restartNode(List.of());
    }
    waitForPartitions(status -> status.getVersion() == 2 && status.getLagMs() == 0);
    assertThat(await(projections.getRow(name, first)).getRowsList()).isEmpty();
    assertThat(await(projections.getRow(name, second)).getRowsList()).hasSize(1);
  }

  @Test
  void refusedBuildDelaysNoExpiry() throws IOException {
    name = "expiring";
    deployRelease(name, "version = 1", "1");
    blockRollback(completeWorkflow(0));
    String streamId = completeWorkflow(0);

    await(
        retention.setPolicy(
            RetentionPolicy.newBuilder().setStreamType(name).setClosedAfterMs(1000).build()));
    StoreClient store = new StoreClient(CLUSTER.getClient());
    assertThat(
            Polling.waitUntil(
                () ->
                    await(
                        store
                            .loadHead(streamId)
                            .handle(
                                (_, error) ->
                                    error != null
                                        && PinlogException.from(error).getCode()
                                            == ErrorCode.STREAM_DELETED)),
                TIMEOUT))
        .isTrue();
    assertThat(readTotal()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void withdrawnRowsAreReplacedInAllPartitionsOrNone(int partitionIndex) throws IOException {
    name = "reused" + partitionIndex;
    deployRelease(name, "version = 1", "1");
    String deleted = completeWorkflow(partitionIndex);
    completeWorkflow(1 - partitionIndex);
    blockRollback(deleted);

    assertThatThrownBy(() -> deployRelease(name, "version = 2", "100"))
        .hasMessageContainingAll("would omit the deleted streams", "--continue-build " + name);
    assertThat(readTotal()).isEqualTo(20);

    deployRelease(name, "version = 2, forgetsDeletedStreams = true", "100");
    waitForPartitions(
        status -> {
          assertThat(readTotal()).isIn(20L, 100L);
          return !status.getRebuilding();
        });
    assertThat(readTotal()).isEqualTo(100);
  }

  @Test
  void recordOfTheNewTypeIsNotAppliedBeforeTheSwitch() throws IOException {
    name = "retyped";
    deployRelease("previous", "version = 1", "1");
    waitForPartitions(status -> status.getWatermark() > 0);
    String streamId = completeWorkflow(0);
    deployRelease(name, "version = 2", "1 / 0");
    waitUntilBuiltOrRefused(2);
    assertThatThrownBy(
            () -> await(projections.awaitRecord(name, streamId, 0, Duration.ofMillis(200))))
        .hasMessageContaining("Timed out");

    deployRelease(name, "version = 2", "2");
    await(projections.awaitRecord(name, streamId, 0, TIMEOUT));
    assertThat(readTotal()).isEqualTo(2);
  }

  @Test
  void pendingBuildDelaysNoDeletionOfATypeThatNoBuildReads() throws IOException {
    name = "former";
    deployRelease(name, "version = 1", "1");
    deployRelease("erased-later", "version = 2", "1");
    waitForPartitions(status -> status.getVersion() == 2 && !status.getRebuilding());
    StoreClient store = new StoreClient(CLUSTER.getClient());
    await(store.declareStreamType("erased-later"));
    String plainId = findStreamId("erased-later", 0);
    long epoch = await(store.acquireStream(plainId, "writer"));
    StreamRecord event =
        StreamRecord.newBuilder().setRequestId("r1").setPayload(CLOSE_PAYLOAD).build();
    await(
        store.appendRecords(
            AppendRequest.newBuilder()
                .setStreamId(plainId)
                .setEpoch(epoch)
                .addRecords(event)
                .build()));
    await(projections.awaitRecord(name, plainId, 0, TIMEOUT));
    deployRelease("erased-later", "version = 3", "1 / 0");
    waitUntilBuiltOrRefused(3);

    await(retention.deleteWorkflow(completeWorkflow(0)));

    assertThat(readTotal()).isEqualTo(1);
    // The failing build would block the purge of another test.
    await(deploys.rollBackApplication(name));
  }

  /** Leaves version 2 live, and version 1 pending without the deleted stream. */
  private void blockRollback(String deletedId) throws IOException {
    deployRelease(name, "version = 2", "10");
    waitForPartitions(status -> status.getVersion() == 2 && status.getLagMs() == 0);
    await(retention.deleteWorkflow(deletedId));
    assertThat(await(deploys.rollBackApplication(name)).getNotesList())
        .anyMatch(note -> note.contains("cannot go live"));
    waitUntilBuiltOrRefused(1);
  }

  private static void restartNode(List<String> javaOptions) {
    CLUSTER.getCluster().getNode(0).stop();
    CLUSTER.getCluster().getNode(0).start(javaOptions);
    CLUSTER.getCluster().waitUntilHealthy();
  }

  private void deployRelease(String streamType, String options, String amount) throws IOException {
    deployProjector(streamType, options, "rows.mergeRow(\"all\", 1L * %s);".formatted(amount));
  }

  private void deployProjector(String streamType, String options, String statements)
      throws IOException {
    String source =
        """
        import io.pinlog.sdk.*;
        record Close() {}
        record Account() {}
        @Workflow(type = "%1$s", version = 1, startsOn = Close.class)
        class AccountLogic implements Logic<Account, Close> {
          public Account applyEvent(Account account, Close close, Context context) {
            return context.completeWorkflow(new Account());
          }
        }
        @Projection(name = "%1$s", type = "%2$s", %3$s)
        class Totals implements Projector<Close, Long> {
          public void applyEvent(Close close, RecordInfo record, Rows<Long> rows) {
            %4$s
          }
          public void applyDeletion(Deletion deletion, RecordInfo record, Rows<Long> rows) {
            rows.deleteRow(record.streamId());
          }
          public Long mergeRows(Long left, Long right) { return left + right; }
        }
        """
            .formatted(name, streamType, options, statements);
    Path jar = Files.createTempFile(CLUSTER.getCluster().getDirectory(), name, ".jar");
    await(deploys.deployRelease(Files.write(jar, ReleaseCompiler.compileRelease(source))));
  }

  /** Returns the ID of a new, closed workflow in the given half of the slots. */
  private String completeWorkflow(int partitionIndex) {
    String streamId = findStreamId(name, partitionIndex);
    await(new WorkflowClient(CLUSTER.getClient()).sendSignal(streamId, "close", CLOSE_PAYLOAD));
    return streamId;
  }

  private String findStreamId(String streamType, int partitionIndex) {
    return Stream.generate(() -> streamType + "/" + nextKey++)
        .filter(candidate -> 2 * Slots.computeSlot(candidate) / Slots.COUNT == partitionIndex)
        .findFirst()
        .orElseThrow();
  }

  private long readTotal() {
    return Long.parseLong(
        await(projections.getRow(name, "all")).getRows(0).getValue().toStringUtf8());
  }

  private void waitUntilBuiltOrRefused(int version) {
    waitForPartitions(
        status ->
            status.getRebuilding()
                ? status.getBuilds(1).getVersion() == version
                    && ((status.getBuilds(1).getLagMs() == 0
                            && status.getBuilds(1).getWatermark() > 0)
                        || !status.getBuilds(1).getError().isEmpty())
                : status.getVersion() == version);
  }

  private void waitForPartitions(Predicate<ProjectionResponse> condition) {
    boolean isReached =
        Polling.waitUntil(
            () ->
                await(projections.getStatus(name)).getPartitionsList().stream().allMatch(condition),
            TIMEOUT);
    assertThat(isReached).as(() -> await(projections.getStatus(name)).toString()).isTrue();
  }
}
