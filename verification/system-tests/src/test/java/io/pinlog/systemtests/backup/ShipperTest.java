package io.pinlog.systemtests.backup;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.DirectoryCopies.copyDirectory;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.HoldRequest.Step;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.PrimaryFence;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.backup.BackupLocation;
import io.pinlog.backup.BackupVerifier;
import io.pinlog.backup.CutShipper;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.storage.wal.ChecksummedFile;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The latest cut of a location is complete, and has everything that an earlier one had. */
@Timeout(300)
class ShipperTest extends BackupTestBase {
  @RegisterExtension
  static final ClusterExtension PRIMARY =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(1));

  private final List<String> messages = new CopyOnWriteArrayList<>();

  /** Runs before the first request that matches {@code trigger}, after the earlier injections. */
  private record Injection(Predicate<BackupRequest> trigger, Fault fault) {}

  /** Ends the shipper of a test that has no other outcome. */
  private static final String STOP_MESSAGE = "The test has stopped the shipper";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAPrimaryThatLacksAPublishedCut(boolean snapshotHasMarker) throws IOException {
    LocalNode node = PRIMARY.getCluster().getNode(0);
    Path snapshot = temporaryDirectory.resolve("snapshot");
    Injection saveSnapshot =
        new Injection(
            request -> snapshotHasMarker ? request.hasHold() : request.hasMark(),
            () -> {
              node.stop();
              copyDirectory(node.getDataDirectory(), snapshot);
              startNode(node);
              createStreams(2);
            });
    Injection restoreSnapshot =
        new Injection(
            _ -> hasCut(1),
            () -> {
              node.kill();
              MoreFiles.deleteRecursively(node.getDataDirectory());
              copyDirectory(snapshot, node.getDataDirectory());
              startNode(node);
              // The log passes the index of the cut.
              createStreams(10);
            });

    assertThatThrownBy(() -> runShipper(saveSnapshot, restoreSnapshot, stopAfterCut(2)))
        .hasMessageContaining("lacks the history of the latest cut");
    assertThatThrownBy(() -> runShipper(stopAfterCut(2)))
        .as("after a restart of the shipper")
        .hasMessageContaining("lacks the history of the latest cut");
    assertThat(verifyLatestCut().getNumber()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheFenceOfAnotherPrimary(boolean isRunning) throws IOException {
    PrimaryFence fence =
        PrimaryFence.newBuilder()
            .setPrimaryClusterId("other")
            .setStandbyClusterId("standby")
            .build();
    Fault createFence =
        () ->
            Files.write(
                Files.createDirectories(getBackupDirectory().resolve("promotion")).resolve("fence"),
                ChecksummedFile.encodeContent(fence.toByteArray(), 1));
    if (!isRunning) {
      createFence.injectFault();
    }

    assertThatThrownBy(() -> runShipper(new Injection(BackupRequest::hasHold, createFence)))
        .hasMessageContaining("promotion of a standby of cluster other");
    createStreams(1);
  }

  @Test
  void writesNothingIntoAnEmptyMountPoint() throws IOException {
    Path fileSystem = temporaryDirectory.resolve("file-system");
    CompletableFuture<Boolean> unmounted = new CompletableFuture<>();
    CompletableFuture<String[]> strayNames =
        unmounted.thenApplyAsync(
            _ -> {
              try {
                waitUntil(
                    () ->
                        messages.stream().anyMatch(text -> text.contains("mounted")) || hasCut(2));
                Path mountPoint =
                    Files.move(getBackupDirectory(), temporaryDirectory.resolve("hidden"));
                Files.move(fileSystem, getBackupDirectory());
                return mountPoint.toFile().list();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    Injection unmount =
        new Injection(
            request -> hasCut(1) && request.hasHold(),
            () -> {
              createStreams(1);
              Files.move(getBackupDirectory(), fileSystem);
              Files.createDirectory(getBackupDirectory());
              unmounted.complete(true);
            });

    assertThatThrownBy(() -> runShipper(unmount, stopAfterCut(3)))
        .hasMessageContaining(STOP_MESSAGE);
    assertThat(await(strayNames)).isEmpty();
    verifyLatestCut();
  }

  /** As if a node had written them while the file system was not mounted. */
  @Test
  void copiesAPartitionAgainIfItsFilesAreMissing() throws IOException {
    Injection deleteFiles =
        new Injection(
            request -> hasCut(1) && request.getHold().getStep() == Step.RELEASE,
            () -> MoreFiles.deleteDirectoryContents(getBackupDirectory().resolve("partition-1")));
    createStreams(1);

    assertThatThrownBy(() -> runShipper(deleteFiles, stopAfterCut(2)))
        .hasMessageContaining(STOP_MESSAGE);
    assertThat(verifyLatestCut().getPartitions(0).getRecordCount())
        .isEqualTo(readHistories(PRIMARY).size());
  }

  @Test
  void copiesAPartitionAgainIfARestartFindsItsPiecesDamaged() throws IOException {
    createStreams(1);
    assertThatThrownBy(() -> runShipper(stopAfterCut(1))).hasMessageContaining(STOP_MESSAGE);
    try (Stream<Path> files = Files.walk(getBackupDirectory())) {
      for (Path file : files.toList()) {
        if (file.getFileName().toString().matches("[0-9a-f]{64}(\\.metadata)?")) {
          Files.delete(file);
        }
      }
    }

    assertThatThrownBy(() -> runShipper(stopAfterCut(2))).hasMessageContaining(STOP_MESSAGE);
    assertThat(verifyLatestCut().getPartitions(0).getRecordCount())
        .isEqualTo(readHistories(PRIMARY).size());
  }

  @Test
  @KnownIssue(symptom = "Checksum mismatch in cuts/000001.manifest")
  void startsAlthoughTheLatestManifestIsDamaged() throws IOException {
    createStreams(1);
    assertThatThrownBy(() -> runShipper(stopAfterCut(1))).hasMessageContaining(STOP_MESSAGE);
    Path manifest = getBackupDirectory().resolve("cuts/000001.manifest");
    byte[] content = Files.readAllBytes(manifest);
    content[content.length / 2] ^= 1;
    Files.write(manifest, content);

    assertThatThrownBy(() -> runShipper(stopAfterCut(2))).hasMessageContaining(STOP_MESSAGE);
  }

  private void runShipper(Injection... injections) throws IOException, InterruptedException {
    AtomicInteger nextIndex = new AtomicInteger();
    PinlogClient client =
        PRIMARY
            .getClient()
            .withInterceptor(
                next ->
                    request -> {
                      int index = nextIndex.get();
                      if (request.hasBackupRequest()
                          && index < injections.length
                          && injections[index].trigger().test(request.getBackupRequest())) {
                        nextIndex.incrementAndGet();
                        try {
                          injections[index].fault().injectFault();
                        } catch (IOException e) {
                          throw new IllegalStateException(e);
                        }
                      }
                      return next.execute(request);
                    });
    new CutShipper(client, new BackupLocation(getBackupDirectory()), "", messages::add)
        .shipUntilFenced();
  }

  private Injection stopAfterCut(int number) {
    return new Injection(
        _ -> hasCut(number),
        () -> {
          throw new IllegalStateException(STOP_MESSAGE);
        });
  }

  private boolean hasCut(int number) {
    return Files.exists(getBackupDirectory().resolve("cuts/%06d.manifest".formatted(number)));
  }

  private BackupManifest verifyLatestCut() throws IOException {
    BackupLocation cuts = new BackupLocation(getBackupDirectory()).selectManifests();
    BackupManifest cut = cuts.readManifest(0);
    new BackupVerifier(cuts).verifyBackup(cut);
    return cut;
  }

  private static void createStreams(int streamCount) {
    StoreClient store = new StoreClient(PRIMARY.getClient());
    for (int index = 0; index < streamCount; index++) {
      String streamId = "ledger/" + UUID.randomUUID();
      await(
          store.appendRecords(
              AppendRequest.newBuilder()
                  .setStreamId(streamId)
                  .setEpoch(await(store.acquireStream(streamId, "writer")))
                  .addRecords(
                      StreamRecord.newBuilder()
                          .setRequestId("first")
                          .setPayload(Payload.newBuilder().setType("Debited")))
                  .build()));
    }
  }

  private static void startNode(LocalNode node) {
    node.start();
    PRIMARY.getCluster().waitUntilHealthy();
  }
}
