package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.state.ImportRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test an empty change log, and a configuration that maps {@code public.claims}. */
abstract class ChangeLogTestBase extends ImportTestBase {
  /** Is valid for the first cutover. It has no totals, and so needs {@code allowUnverified}. */
  static final String MARKER = "{\"pinlog\":\"fence\",\"cutoverId\":\"first\"}\n";

  Path logFile;
  Path trialFile;

  @BeforeEach
  void writeConfiguration() throws IOException {
    logFile = Files.writeString(directory.resolve("changes.jsonl"), "");
    trialFile = Files.writeString(directory.resolve("changes.jsonl.trial"), MARKER);
    Files.writeString(
        directory.resolve("import.yaml"),
        """
        name: test
        streamPrefix: "claim/legacy:"
        source: {type: changelog, path: changes.jsonl, fenceRequestPath: fence-request, firstCutoverId: first}
        cutover: {allowUnverified: true}
        tables: [{name: public.claims, streamKey: id}]
        """);
  }

  void requireVerification() throws IOException {
    editConfiguration("cutover: {allowUnverified: true}", "");
    Files.delete(trialFile);
  }

  void excludeColumns(String columnsByTable) throws IOException {
    editConfiguration(
        "name: test", "name: test\nverification: {excludeColumns: %s}".formatted(columnsByTable));
  }

  void completeImport() throws IOException, InterruptedException {
    startImporter();
    administrator.cutOverImport(_ -> {}).requireNoQuarantine();
    assertVerified();
  }

  void assertCutoverFails(String messagePart) throws IOException {
    RunningImporter importer = startImporter();
    administrator.requestCutover(256);
    assertThatThrownBy(importer::awaitExit).hasMessageContaining(messagePart);
    assertThat(administrator.getStatus().liveBucketCount()).isZero();
  }

  /**
   * The cutover must stop, and continue at the same marker with {@code cutover.allowUnverified}.
   */
  void assertCutoverNeedsOverride(String messagePart) throws IOException, InterruptedException {
    assertCutoverFails(messagePart);
    editConfiguration("name: test", "name: test\ncutover: {allowUnverified: true}");
    completeImport();
    assertThat(readProgress().getMarkerVerified()).isFalse();
  }

  ImportProgress readProgress() {
    return new ImportRegistry(cluster).getProgress("test");
  }

  /** Returns a marker for the last requested cutover. */
  String formatCurrentMarker() {
    return "{\"pinlog\":\"fence\",\"cutoverId\":\"" + readProgress().getCutoverId() + "\"}\n";
  }

  void appendText(String text) throws IOException {
    Files.writeString(logFile, text, StandardOpenOption.APPEND);
  }

  static String formatEvent(String operation, int lsn, String noteBefore, String noteAfter) {
    return "{\"before\":%s,\"after\":%s,\"source\":{\"schema\":\"public\",\"table\":\"claims\",\"lsn\":%d},\"op\":\"%s\"}\n"
        .formatted(formatRow(noteBefore), formatRow(noteAfter), lsn, operation);
  }

  static String formatRow(String note) {
    return note == null
        ? "null"
        : "{\"id\":1,\"amount\":12345678901234567890.10,\"note\":\"" + note + "\"}";
  }
}
