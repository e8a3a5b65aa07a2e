package io.pinlog.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Hashes;
import io.pinlog.api.HistoryFile;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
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
  void corpusCoversEveryRecordAndDecisionKind() throws IOException {
    List<StreamRecord> records = new ArrayList<>();
    HistoryFile.readChanges(
        CORPUS_DIRECTORY.resolve("streams.history"), change -> records.add(change.getRecord()));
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

  public static void main(String[] arguments) throws IOException {
    assertCorpusReplays();
  }

  private static void assertCorpusReplays() throws IOException {
    assertThat(replayCorpus())
        .isEqualTo(Files.readString(CORPUS_DIRECTORY.resolve("expected.txt")));
  }

  /** Returns one line for each stream, with its digest and state. */
  static String replayCorpus() throws IOException {
    Release[] releases =
        Stream.of("ledger.jar", "freight-v1.jar", "freight-v3.jar")
            .map(CORPUS_DIRECTORY::resolve)
            .map(Release::load)
            .toArray(Release[]::new);
    return HistoryReplayer.replayFile(CORPUS_DIRECTORY.resolve("streams.history"), releases)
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
