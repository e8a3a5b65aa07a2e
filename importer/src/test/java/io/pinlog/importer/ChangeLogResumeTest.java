package io.pinlog.importer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.importer.environment.SystemImportEnvironment;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.importer.verify.ImportVerifier;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports that continue after a gap, a refused marker, an upgrade or a backlog. */
final class ChangeLogResumeTest extends ChangeLogTestBase {
  private static final String ONE_ROW_MARKER =
      "{\"pinlog\":\"fence\",\"cutoverId\":\"first\",\"tables\":{\"public.claims\":{\"rows\":1}}}\n";

  @Test
  void verificationTimesOutBehindAMarkerAndWithoutAnImporter() throws Exception {
    appendText(formatEvent("c", 1, null, "a") + MARKER + formatEvent("c", 1, null, "a"));
    RunningImporter importer = startImporter();
    administrator.awaitStatus(status -> status.appliedChangeCount() == 1);
    assertThatThrownBy(
            () -> ImportVerifier.verifyImport(cluster, "test", _ -> {}, Duration.ofSeconds(5)))
        .hasMessageContaining("append a new marker");
    importer.stopImporter();
    assertThatThrownBy(
            () -> ImportVerifier.verifyImport(cluster, "test", _ -> {}, Duration.ofSeconds(1)))
        .hasMessageContaining("no importer has run");
  }

  @Test
  void restoredLineBelowTheCheckpointIsImported() throws Exception {
    String start = formatEvent("c", 1, null, "a");
    String missing = formatEvent("u", 2, "a", "b");
    String otherStreams =
        IntStream.range(2, 200).mapToObj(id -> formatInsert(id, "a")).collect(joining());
    String end = formatEvent("u", 200, "b", "c") + formatInsert(201, "a") + MARKER;
    appendText(start + otherStreams);
    RunningImporter importer = startImporter();
    assertVerified();
    appendText(end);
    assertFails(ErrorCode.IMPORT_GAP, "a change is missing", importer::awaitExit);

    Files.writeString(logFile, start + missing + otherStreams + end);
    completeImport();
    assertThat(readField("1", "/after/note")).containsExactly("a", "b", "c");
    assertThat(readField("2", "/after/note")).containsExactly("a");
    assertThat(administrator.getStatus().watermark()).isEqualTo(Long.toString(Files.size(logFile)));
  }

  @Test
  void definitionIsUnreadableForImportersBelowTheFeatureLevel() throws Exception {
    cluster.setFeatureLevel(FeatureLevels.THIRD_LEVEL);
    ImportPlanner planner = new ImportPlanner(cluster, readConfiguration());
    ImportDefinition definition = planner.getOrCreateImport();
    assertThat(definition.getFormatVersion()).isEqualTo(2);

    cluster.setFeatureLevel(FeatureLevels.FOURTH_LEVEL);
    planner.getOrCreateImport();
    assertThat(new ImportRegistry(cluster).getDefinition("test"))
        .isEqualTo(definition.toBuilder().setFormatVersion(3).build());
  }

  @Test
  void restoredLineIsNeverAppendedOutOfOrder() throws Exception {
    String start = formatEvent("c", 1, null, "a");
    String end = formatEvent("c", 3, null, "b") + ONE_ROW_MARKER;
    appendText(start + end);
    assertCutoverFails("expected 1 rows, found 2");

    Files.writeString(logFile, start + formatEvent("d", 2, "a", null) + end);
    startImporter().awaitExit();
    assertVerified();
    assertThat(readField("1", "/operation"))
        .containsExactly("INSERT", "INSERT", "", "INSERT", "DELETE", "INSERT");
    assertThat(readTypes("1").get(2)).isEqualTo("LegacyRetraction");
  }

  /** Restores one line at a time, so that stream 1 is restarted twice. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredLinesChangeOnlyTheirOwnStream(boolean isInterrupted) throws Exception {
    cluster.setFeatureLevel(FeatureLevels.FIFTH_LEVEL);
    List<String> lines =
        List.of(
            formatEvent("r", 1, null, "a"),
            formatEvent("u", 2, "a", "b") + formatEvent("u", 3, "b", "a"),
            formatEvent("d", 4, "a", null),
            formatEvent("c", 5, null, "c").repeat(2),
            IntStream.range(10, 60).mapToObj(id -> formatInsert(id, "a")).collect(joining()),
            ONE_ROW_MARKER.replace(":1}", ":51}"));
    appendText(lines.get(0) + lines.get(3) + lines.get(4) + lines.get(5));
    assertCutoverFails("expected 51 rows, found 52");
    administrator.abortCutover();

    String withoutMarker = lines.get(3) + lines.get(4);
    Files.writeString(logFile, lines.get(0) + lines.get(2) + withoutMarker);
    if (isInterrupted) {
      cluster.responseInterceptor =
          request -> {
            if (request.getImportCommand().hasRestartStream()) {
              throw new PinlogException(ErrorCode.UNAVAILABLE, "Injected failure");
            }
          };
      assertFails(ErrorCode.UNAVAILABLE, "Injected failure", this::startImporter);
      cluster.responseInterceptor = _ -> {};
    }
    RunningImporter importer = startImporter();
    assertVerified();
    importer.stopImporter();

    administrator.requestCutover(256);
    Files.writeString(
        logFile, String.join("", lines).replace("first", readProgress().getCutoverId()));
    startImporter().awaitExit();

    assertVerified();
    assertThat(String.join(",", readField("1", "/operation")))
        .isEqualTo("READ,INSERT,,READ,DELETE,INSERT,,READ,UPDATE,UPDATE,DELETE,INSERT");
    for (int id = 10; id < 60; id++) {
      assertThat(readTypes("" + id)).containsExactly("LegacyChange");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonmentReachesThePartitionsAfterAResynchronization(boolean wasAbandoned)
      throws Exception {
    appendText(formatEvent("c", 1, null, "a"));
    startStreaming().stopImporter();
    if (wasAbandoned) {
      administrator.abandonImport();
    }
    resynchronizeImport();

    new ImportAdministrator(cluster, "test").abandonImport();

    assertThat(listBuckets())
        .hasSize(256)
        .allMatch(state -> state.getPhase() == BucketPhase.BUCKET_ABANDONED)
        .allMatch(state -> state.getGeneration() == 1);
  }

  @Test
  void rollbackThatTheCompletionOvertakesReturnsNoBucket() throws Exception {
    appendText(formatEvent("c", 1, null, "a") + MARKER);
    stopBeforeCompletion();
    BucketClient buckets =
        new BucketClient(
            SystemImportEnvironment.INSTANCE,
            cluster,
            new ImportRegistry(cluster).getDefinition("test").getNamespace(),
            readProgress().getImporterEpoch());
    AtomicBoolean hasCompleted = new AtomicBoolean();
    cluster.commandInterceptor =
        command -> {
          // The rollback has passed its check, and is about to fence the importer.
          if (command.hasAcquire() && !hasCompleted.getAndSet(true)) {
            buckets
                .sendCommand(7, ImportCommand.newBuilder().setComplete(Empty.getDefaultInstance()))
                .join();
          }
        };

    assertFails(ErrorCode.CONFLICT, "pinlog import cutover", administrator::rollBackCutover);

    assertThat(administrator.getStatus().liveBucketCount()).isEqualTo(256);
    completeImport();
  }

  @Test
  void rollbackEndsTheVerificationOfTheMarker() throws Exception {
    appendText(formatEvent("c", 1, null, "a") + MARKER);
    stopBeforeCompletion();
    new ImportRegistry(cluster)
        .updateProgress("test", progress -> progress.setMarkerVerified(true));
    administrator.rollBackCutover();

    appendText(formatEvent("u", 2, "a", "b"));
    startImporter();
    administrator.awaitStatus(status -> status.appliedChangeCount() == 2);

    assertThat(readProgress().getMarkerVerified()).isFalse();
  }

  /** Leaves every bucket live, and no importer running. */
  private void stopBeforeCompletion() throws Exception {
    cluster.commandInterceptor =
        command -> {
          if (command.hasComplete()) {
            throw new PinlogException(ErrorCode.UNAVAILABLE, "Injected failure");
          }
        };
    RunningImporter importer = startImporter();
    administrator.requestCutover(256);
    administrator.awaitStatus(status -> status.liveBucketCount() == 256);
    importer.stopImporter();
    cluster.commandInterceptor = _ -> {};
  }

  private List<BucketState> listBuckets() {
    return new BucketClient(
            SystemImportEnvironment.INSTANCE,
            cluster,
            new ImportRegistry(cluster).getDefinition("test").getNamespace())
        .listBuckets();
  }

  @Test
  void laterMarkerSupersedesOneThatCameTooEarly() throws Exception {
    appendText(ONE_ROW_MARKER.replace("public.", ""));
    assertCutoverFails("tables.public.claims.rows, found none");
    appendText(ONE_ROW_MARKER);
    assertCutoverFails("expected 1 rows, found 0");
    appendText(formatEvent("c", 1, null, "a").repeat(2) + ONE_ROW_MARKER);
    completeImport();
    assertThat(readEvents("1")).hasSize(1);
    assertThat(readProgress().getMarkerVerified()).as("verified without checksums").isFalse();
  }

  @Test
  void importFromBelowTheThirdLevelNeedsAResynchronization() throws Exception {
    appendText(formatEvent("c", 1, null, "a"));
    RunningImporter importer = startImporter();
    assertVerified();
    importer.stopImporter();
    ImportRegistry registry = new ImportRegistry(cluster);
    ImportDefinition definition = registry.getDefinition("test");
    registry.replaceDefinition(
        definition, definition.toBuilder().setFormatVersion(1).setFeatureLevel(2).build(), _ -> {});
    assertFails(ErrorCode.CONFLICT, "run pinlog import resync", this::startImporter);

    resynchronizeImport();
    startImporter();
    administrator.requestCutover(256);
    appendText(formatEvent("u", 2, "a", "b") + formatCurrentMarker());
    administrator.cutOverImport(_ -> {});

    assertVerified();
    assertThat(readField("1", "/after/note")).containsExactly("a", "", "a", "b");
  }

  @Test
  void lagIsTheAgeOfTheOldestUnappliedChange() throws Exception {
    long hourMs = Duration.ofHours(1).toMillis();
    for (int id = 1; id <= 2; id++) {
      appendText(
          formatInsert(id, "a")
              .replace(
                  "\"lsn\"",
                  "\"ts_ms\":" + (System.currentTimeMillis() - (3 - id) * hourMs) + ",\"lsn\""));
    }
    Set<String> blockedKeys = new CopyOnWriteArraySet<>(Set.of("1", "2"));
    cluster.commandInterceptor =
        command -> {
          if (command.getAppendFeed().getRecordsList().stream()
              .map(FeedRecord::getKey)
              .anyMatch(blockedKeys::contains)) {
            throw new PinlogException(ErrorCode.UNAVAILABLE, "The test blocks this stream");
          }
        };
    startImporter();
    assertThat(
            administrator.awaitStatus(status -> status.spooledChangeCount() == 2).lagMs() / hourMs)
        .isEqualTo(2);
    blockedKeys.remove("1");
    assertThat(
            administrator.awaitStatus(status -> status.spooledChangeCount() == 1).lagMs() / hourMs)
        .isEqualTo(1);
    blockedKeys.clear();
    assertThat(
            administrator.awaitStatus(status -> status.spooledChangeCount() == 0).lagMs() / hourMs)
        .isZero();
  }

  @Test
  void resynchronizationRetractsOnlyTheCurrentRowsOfALogWithPartialImages() throws Exception {
    editConfiguration("type: changelog", "type: changelog, primaryKeys: {public.claims: id}");
    appendText(
        formatEvent("c", 1, null, "a")
            + formatEvent("d", 2, "a", null).replace(formatRow("a"), "{\"id\":1,\"note\":null}")
            + formatEvent("c", 3, null, "b")
            + formatEvent("u", 4, null, "c"));
    RunningImporter importer = startImporter();
    administrator.awaitStatus(status -> status.appliedChangeCount() == 4);
    importer.stopImporter();

    Files.writeString(logFile, formatEvent("r", 5, null, "d"));
    resynchronizeImport();
    administrator.requestCutover(256);
    appendText(formatCurrentMarker());
    completeImport();
    assertThat(readEvents("1").get(4).path("tables").findValuesAsText("note")).containsExactly("c");
  }

  @Test
  void rowsMayBeEqualWithinATransaction() throws Exception {
    appendText(
        formatEvent("c", 1, null, "a")
            + formatEvent("c", 2, null, "b")
            + formatEvent("u", 3, "a", "b")
            + formatEvent("u", 4, "b", "c")
            + formatEvent("u", 5, "b", "d"));
    RunningImporter importer = startImporter();
    assertVerified();

    appendText(formatEvent("u", 6, "b", "e"));
    assertFails(ErrorCode.IMPORT_GAP, "a change is missing", importer::awaitExit);
  }

  @Test
  void incompleteLastLineIsReported() throws Exception {
    appendText(formatEvent("c", 1, null, "a") + MARKER.substring(0, 10));
    RunningImporter importer = startImporter();
    administrator.requestCutover(256);
    administrator.awaitStatus(status -> String.valueOf(status.waitingFor()).contains("incomplete"));
    appendText(MARKER.substring(10));
    importer.awaitExit();
  }

  private static String formatInsert(int id, String note) {
    return formatEvent("c", id, null, note).replace("\"id\":1", "\"id\":" + id);
  }

  @Test
  void versionThatIsRetiredBeforeTheRegistrationIsReplaced() throws Exception {
    VersionAssignment first = VersionAssignment.newBuilder().setLogicVersion(1).build();
    VersionAssignment second = VersionAssignment.newBuilder().setLogicVersion(2).build();
    AtomicReference<List<VersionAssignment>> versions = new AtomicReference<>(List.of(first));
    RequestExecutor executor =
        request -> {
          if (request.hasMetadataCommand() && versions.get().equals(List.of(first))) {
            versions.set(List.of(first.toBuilder().setRetiring(true).build(), second));
          }
          return cluster
              .execute(request)
              .thenApply(response -> addVersions(response, versions.get()));
        };
    ImportPlanner planner = new ImportPlanner(executor, readConfiguration());
    assertFails(ErrorCode.CONFLICT, "version 1", planner::getOrCreateImport);

    versions.set(List.of(second));
    ImportDefinition definition = planner.getOrCreateImport();

    assertThat(definition.getNamespace().getPin().getLogicVersion()).isEqualTo(2);
    assertThat(new ImportRegistry(cluster).getDefinition("test")).isEqualTo(definition);
  }

  /** Adds a deployment, whose last version gets the new streams, to a partition's state. */
  private static Response addVersions(Response response, List<VersionAssignment> versions) {
    Response.Builder altered = response.toBuilder();
    if (response.getStore().hasPartitionState()) {
      altered
          .getStoreBuilder()
          .getPartitionStateBuilder()
          .addApplicationsBuilder()
          .addDeploymentsBuilder()
          .addStreamTypesBuilder()
          .setStreamType("claim")
          .addAllVersions(versions)
          .setStartVersion(versions.getLast().getLogicVersion());
    }
    return altered.build();
  }
}
