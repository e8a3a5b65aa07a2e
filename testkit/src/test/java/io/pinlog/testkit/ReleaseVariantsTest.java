package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.check.ReleaseChecks;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Builds releases that each differ from the ledger in one dependency of its logic. */
class ReleaseVariantsTest {
  private static final Release ORIGINAL = buildVariant("", "");
  private static final Map<String, Release> DIVERGENT_VARIANTS =
      Map.of(
          "helper", buildVariant("Duration.ofMillis(90_500)", "Duration.ofMillis(90_501)"),
          "upcaster", buildVariant("new Put(key, 1)", "new Put(key + key, 1)"),
          "field name", buildVariant("int aliasSize", "int aliasCount"),
          "schema annotation",
              buildVariant("record Summary", "@Schema(version = 2) record Summary"),
          "enum constant", buildVariant("DEBIT", "DEBT"),
          "state initializer", buildVariant("alias = List.of()", "alias = List.of(\"a\")"),
          "event constructor",
              buildVariant(
                  "record Call(long value) implements Event {}",
                  "record Call(long value) implements Event { Call { value++; } }"));

  @Test
  void everyChangedDependencyAltersTheFingerprintAndFailsReplay() {
    List<StreamRecord> history = createHistory();
    assertThat(DIVERGENT_VARIANTS)
        .allSatisfy(
            (dependency, variant) -> {
              assertThat(computeFingerprint(variant))
                  .as(dependency)
                  .isNotEqualTo(computeFingerprint(ORIGINAL));
              assertThatThrownBy(() -> replayHistory(variant, history), dependency)
                  .isInstanceOfSatisfying(
                      PinlogException.class,
                      error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DIGEST_MISMATCH));
            });
  }

  @Test
  void snapshotIsReadOnlyByItsWriterAndEveryReaderReplaysToTheSameState() {
    List<StreamRecord> history = createHistory();
    List<Release> releases =
        List.of(
            ORIGINAL, buildVariant("{\n", "{\n\n"), buildVariant("Long::sum", "Math::addExact"));
    assertThat(releases).extracting(Release::getId).doesNotHaveDuplicates();
    ByteString expectedState = replayHistory(ORIGINAL, history).getStateJson();
    for (Release writer : releases) {
      Snapshot snapshot = replayHistory(writer, history).createSnapshot();
      assertThat(writer.restoreSnapshot(snapshot).getStateJson()).isEqualTo(expectedState);
      assertThatThrownBy(() -> writer.restoreSnapshot(snapshot.toBuilder().clearRelease().build()))
          .hasMessageContaining("expected a snapshot of release");
      assertThat(releases)
          .filteredOn(reader -> !reader.equals(writer))
          .allSatisfy(
              reader ->
                  assertThatThrownBy(() -> reader.restoreSnapshot(snapshot))
                      .hasMessageContaining("expected a snapshot of release"));
    }
  }

  private static Release buildVariant(String original, String replacement) {
    return Release.load(
        ReleaseCompiler.compileRelease(Ledgers.readSource().replace(original, replacement)));
  }

  private static ByteString computeFingerprint(Release release) {
    return ReleaseChecks.createManifest(release).getLogic(0).getFingerprint();
  }

  private static List<StreamRecord> createHistory() {
    try (WorkflowTester tester = WorkflowTester.fromRelease(ORIGINAL)) {
      tester.sendSignal(Ledgers.STREAM_ID, Ledgers.createPayload("Put", 1, "{'keys':'a'}"));
      Ledgers.runRandomSteps(tester, 1, 100);
      return tester.getHistory(Ledgers.STREAM_ID);
    }
  }

  private static WorkflowInstance replayHistory(Release release, List<StreamRecord> history) {
    return WorkflowInstance.createEmpty(Ledgers.STREAM_ID)
        .replayRecords(history, pin -> release.getWorkflow("ledger", pin.getLogicVersion()));
  }
}
