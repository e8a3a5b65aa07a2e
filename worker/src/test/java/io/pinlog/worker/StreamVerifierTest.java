package io.pinlog.worker;

import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.replay.StreamVerifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A system property stands for whatever differs between two processes. */
class StreamVerifierTest extends WorkerTestBase {
  private static final String OFFSET_PROPERTY = "stream.verifier.offset";

  private final LogicWatchdog watchdog =
      new LogicWatchdog(Duration.ofMinutes(1), new SystemEnvironment());
  private final List<String> results = new ArrayList<>();

  @AfterEach
  void clearProperty() {
    System.clearProperty(OFFSET_PROPERTY);
    watchdog.close();
  }

  /** A small state has a snapshot of the head, from which no record would be replayed. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0    | context.emitEvent(new Deposit(offset));            | the decisions for Deposit differ
          0    | balance += offset;                                 | expected the state with checksum
          1000 | balance += offset;                                 | expected the state with checksum
          0    | if (offset > 0) throw new IllegalStateException(); | IllegalStateException
          """)
  void reportsNewRecordsThatItCannotReproduce(
      int paddingLength, String statement, String expectedMessage) {
    partition.deployVersions(assignVersion(1, compileLogic(paddingLength, statement)));
    StreamVerifier verifier = createVerifier();
    sendDeposits(3);
    verifyRecords(verifier, 0, 3);
    sendDeposits(6);
    verifyRecords(verifier, 3, 5);
    assertThat(results).containsExactly("verified 3", "verified 2");

    System.setProperty(OFFSET_PROPERTY, "1");
    results.clear();
    verifyRecords(verifier, 5, 9);
    verifyRecords(createVerifier(), 8, 9);
    assertThat(results).hasSize(2).allMatch(result -> result.contains(expectedMessage));
  }

  @Test
  void ignoresRecordsThatALaterMigrationHasReplaced() {
    sendDeposits(2);
    partition.deployVersions(
        assignVersion(1, AccountReleases.ORIGINAL),
        assignVersion(2, AccountReleases.SECOND_VERSION));
    worker.runtime.getContext().migrateStream(STREAM, "migration", Set.of(1), 2, false, _ -> {});
    sendDeposits(1);

    StreamVerifier verifier = createVerifier();
    verifyRecords(verifier, 0, 2);
    assertThat(results).isEmpty();
    verifyRecords(verifier, 2, 4);
    assertThat(results).containsExactly("verified 4");
  }

  /**
   * The store requires the serving release in each record, even if that cannot replay the stream.
   */
  @ParameterizedTest
  @EnumSource(names = {"TASK_CANCELLED", "CANCELLED", "EFFECT_FINISHED"})
  void recordWithoutLogicDoesNotSelectTheRelease(RecordKind kind) {
    ByteString writer = ByteString.copyFromUtf8("writer");
    boolean completes = kind == RecordKind.EFFECT_FINISHED;
    StreamRecord.Builder step =
        StreamRecord.newBuilder().setKind(RecordKind.SIGNAL).setPosition(3).setRelease(writer);
    if (completes) {
      step.addDecisionsBuilder().setKind(DecisionKind.COMPLETE_WORKFLOW);
    }
    StreamRecord last =
        StreamRecord.newBuilder()
            .setKind(kind)
            .setPosition(4)
            .setRelease(AccountReleases.ORIGINAL)
            .build();

    assertThat(StreamVerifier.Change.fromRecords(STREAM, List.of(step.build(), last)))
        .isEqualTo(new StreamVerifier.Change(STREAM, writer, 3, 4, completes));
    if (!completes) {
      assertThat(StreamVerifier.Change.fromRecords(STREAM, List.of(last)).release()).isEmpty();
    }
  }

  @Test
  void ownerParksAStreamInsteadOfAnsweringFromAnotherState() {
    partition.deployVersions(assignVersion(1, compileLogic(1000, "balance += offset;")));
    sendDeposits(3);
    System.setProperty(OFFSET_PROPERTY, "1");
    restartWorker();

    assertThat(
            assertFailure(
                    worker.startSignal(STREAM, "next", "Deposit", "{'amount':1}"),
                    ErrorCode.STREAM_PARKED)
                .getMessage())
        .contains("expected the state with checksum");

    partition.deployVersions(assignVersion(1, compileLogic(1000, "")));
    sendDeposits(1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.THIRD_LEVEL, FeatureLevels.FOURTH_LEVEL})
  void samplesAreStoredFromTheFourthLevel(int featureLevel) {
    partition.featureLevel = featureLevel;
    restartWorker();
    sendDeposits(25);
    assertThat(partition.readRecords(STREAM))
        .filteredOn(StreamRecord::hasStateSample)
        .map(StreamRecord::getPosition)
        .isEqualTo(
            featureLevel == FeatureLevels.THIRD_LEVEL
                ? List.of()
                : List.of(0L, 1L, 2L, 4L, 8L, 16L, 24L));
  }

  private void sendDeposits(int count) {
    for (int index = 0; index < count; index++) {
      worker.sendDeposit(STREAM, 1);
    }
  }

  private void verifyRecords(StreamVerifier verifier, int startPosition, int endPosition) {
    List<StreamRecord> records = partition.readRecords(STREAM).subList(startPosition, endPosition);
    verifier.verifyChanges(
        partition.store,
        List.of(StreamVerifier.Change.fromRecords(STREAM, records)),
        new StreamVerifier.Pacer() {
          @Override
          public boolean isPauseDue() {
            return true;
          }

          @Override
          public void pauseIfDue() {}
        });
  }

  private StreamVerifier createVerifier() {
    return new StreamVerifier(
        worker.runtime.getContext().getReleaseCache(),
        watchdog,
        1 << 20,
        new StreamVerifier.Listener() {
          @Override
          public void onVerified(long recordCount) {
            results.add("verified " + recordCount);
          }

          @Override
          public void onSkipped() {
            results.add("skipped");
          }

          @Override
          public void onMismatch(StreamHead head, ByteString release, PinlogException error) {
            results.add(error.getFailure().getMessage());
          }
        });
  }

  private static ByteString compileLogic(int paddingLength, String statement) {
    return AccountReleases.compileRelease(
        """
        import io.pinlog.sdk.*;
        record Deposit(long amount) {}
        record State(long balance, String padding) {}
        record View(long balance) {}
        @Workflow(type = "account", version = 1, startsOn = Deposit.class)
        class Account implements Logic<State, Deposit> {
          public State createInitialState() { return new State(0, " ".repeat(%d)); }
          public Object createView(State state) { return new View(state.balance()); }
          public State applyEvent(State state, Deposit deposit, Context context) {
            long offset = Long.getLong("%s", 0);
            long balance = state.balance() + deposit.amount();
            %s
            return new State(balance, state.padding());
          }
        }
        """
            .formatted(paddingLength, OFFSET_PROPERTY, statement));
  }
}
