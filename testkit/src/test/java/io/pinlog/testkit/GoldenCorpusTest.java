package io.pinlog.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.pinlog.api.Digests;
import io.pinlog.api.Hashes;
import io.pinlog.api.HistoryFile;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.WorkflowResolver;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays frozen histories on the frozen JARs that wrote them. */
class GoldenCorpusTest {
  private static final Path CORPUS_DIRECTORY = Ledgers.GOLDEN_DIRECTORY.resolve("engine-1");

  @Test
  void corpusReplaysToItsDigestsAndStates() throws IOException {
    assertCorpusReplays();
  }

  @Test
  void frozenAndGeneratedCorporaCoverEveryRecordAndDecisionKind(@TempDir Path directory)
      throws IOException {
    Path generated = directory.resolve("corpus");
    GoldenCorpusGenerator.main(new String[] {CORPUS_DIRECTORY.toString(), generated.toString()});
    assertEveryKindIsCovered(CORPUS_DIRECTORY);
    assertEveryKindIsCovered(generated);
  }

  private static void assertEveryKindIsCovered(Path corpus) throws IOException {
    List<StreamRecord> records = new ArrayList<>();
    HistoryFile.readChanges(
        corpus.resolve("streams.history"), change -> records.add(change.getRecord()));
    assertThat(records.stream().map(StreamRecord::getKind))
        .containsAll(EnumSet.range(RecordKind.SIGNAL, RecordKind.CANCELLED));
    assertThat(
            records.stream()
                .flatMap(record -> record.getDecisionsList().stream())
                .map(Decision::getKind))
        .containsAll(EnumSet.range(DecisionKind.EMIT_EVENT, DecisionKind.COMPLETE_WORKFLOW));
  }

  @ParameterizedTest
  @CsvSource({"tr, TR, Pacific/Chatham, ISO-8859-9", "ar, EG, Asia/Kathmandu, US-ASCII"})
  void corpusReplaysWithOtherJvmDefaults(
      String language, String country, String zone, String charset, @TempDir Path directory)
      throws Exception {
    Path log = directory.resolve("output.log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                "-Dpinlog.root=" + System.getProperty("pinlog.root"),
                "-Duser.language=" + language,
                "-Duser.country=" + country,
                "-Duser.timezone=" + zone,
                "-Dfile.encoding=" + charset,
                GoldenCorpusTest.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(new String(Files.readAllBytes(log), UTF_8)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void replayerDoesNotSkipSegmentsWithoutARelease() {
    Release release = Release.load(CORPUS_DIRECTORY.resolve("freight-v3.jar"));
    assertThatThrownBy(
            () -> HistoryReplayer.replayFile(CORPUS_DIRECTORY.resolve("streams.history"), release))
        .hasMessageContaining("expected a release with logic version 1");
  }

  @Test
  void unknownVersionInAnyRecordStopsTheReplay() throws IOException {
    Release[] releases = loadReleases(CORPUS_DIRECTORY);
    Map<String, WorkflowInstance> instances = new HashMap<>();
    Set<String> unrefusedVariants = new TreeSet<>();
    HistoryFile.readChanges(
        CORPUS_DIRECTORY.resolve("streams.history"),
        change -> {
          WorkflowInstance instance =
              instances.computeIfAbsent(change.getStreamId(), WorkflowInstance::createEmpty);
          WorkflowResolver resolver =
              pin ->
                  HistoryReplayer.findWorkflow(
                      StreamIds.getType(change.getStreamId()), pin, releases);
          createNewerVariants(change.getRecord(), instance.getStatus())
              .forEach(
                  (field, variant) -> {
                    // A newer writer would have stored a valid digest.
                    variant.setDigest(Digests.computeDigest(instance.getDigest(), variant.build()));
                    Throwable error =
                        catchThrowable(
                            () -> instance.replayRecords(List.of(variant.build()), resolver));
                    if (!(error instanceof PinlogException failure
                        && failure.getCode() == ErrorCode.UNKNOWN_VERSION)) {
                      unrefusedVariants.add(
                          field + " of " + change.getRecord().getKind() + ": " + error);
                    }
                  });
          instances.put(
              change.getStreamId(), instance.replayRecords(List.of(change.getRecord()), resolver));
        });
    assertThat(unrefusedVariants).isEmpty();
  }

  private static Map<String, StreamRecord.Builder> createNewerVariants(
      StreamRecord record, StreamStatus status) {
    Map<String, StreamRecord.Builder> variants = new HashMap<>();
    variants.put("kind", record.toBuilder().setKindValue(99));
    if (record.hasPin()) {
      variants.put(
          "engine version",
          record.toBuilder().setPin(record.getPin().toBuilder().setEngineVersion(99)));
      variants.put(
          "logic version",
          record.toBuilder().setPin(record.getPin().toBuilder().setLogicVersion(99)));
    }
    // A replay reads no other payload.
    if (record.hasPayload()
        && status == StreamStatus.STREAM_OPEN
        && !Set.of(RecordKind.SIGNAL_SENT, RecordKind.IMPORT_COMPLETED, RecordKind.CANCELLED)
            .contains(record.getKind())) {
      StreamRecord.Builder variant = record.toBuilder();
      (record.hasDeliveredPayload()
              ? variant.getDeliveredPayloadBuilder()
              : variant.getPayloadBuilder())
          .setSchemaVersion(99);
      variants.put("schema version", variant);
    }
    return variants;
  }

  private static Release[] loadReleases(Path corpus) {
    return Stream.of("ledger.jar", "freight-v1.jar", "freight-v3.jar")
        .map(corpus::resolve)
        .map(Release::load)
        .toArray(Release[]::new);
  }

  public static void main(String[] arguments) throws IOException {
    assertCorpusReplays();
  }

  private static void assertCorpusReplays() throws IOException {
    try (DirectoryStream<Path> corpora =
        Files.newDirectoryStream(Ledgers.GOLDEN_DIRECTORY, Files::isDirectory)) {
      for (Path corpus : corpora) {
        assertThat(replayCorpus(corpus))
            .isEqualTo(Files.readString(corpus.resolve("expected.txt")));
      }
    }
  }

  /** Returns one line for each stream, with its digest and state. */
  static String replayCorpus(Path corpus) throws IOException {
    return HistoryReplayer.replayFile(corpus.resolve("streams.history"), loadReleases(corpus))
        .values()
        .stream()
        .map(
            instance ->
                "%s %s %s\n"
                    .formatted(
                        instance.getStreamId(),
                        Hashes.formatHex(instance.getDigest()),
                        instance.getStateJson().toStringUtf8()))
        .collect(Collectors.joining());
  }
}
