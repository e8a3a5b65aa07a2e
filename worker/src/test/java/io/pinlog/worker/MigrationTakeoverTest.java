package io.pinlog.worker;

import static io.pinlog.worker.WorkerTestBase.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.client.Futures;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A takeover does not misread a field outside the view, in a state that a migration has stored. */
@Timeout(180)
class MigrationTakeoverTest {
  private static final String SOURCE =
      """
      package account;
      import io.pinlog.sdk.*;
      import java.util.Optional;
      public final class Account {
        public record OldState(long units, long paid) {}
        public record State(long units, long paid $FIELD) {}
        public record View(long balance) {}
        public sealed interface Event {}
        public record Deposit(long amount) implements Event {}
        public record Close() implements Event {}
        $VERSIONS
      }
      """;

  /** A deposit of 0 pays out, which is the first time that the view shows the deposits. */
  private static final String LOGIC =
      """
      @Workflow(type = "account", version = $VERSION, startsOn = Deposit.class)
      public static final class Logic$VERSION implements Logic<$STATE, Event> {
        $MIGRATION
        public $STATE createInitialState() { return new $STATE(0, 0 $ARGUMENT); }
        public $STATE applyEvent($STATE state, Event event, Context context) {
          if (!(event instanceof Deposit deposit)) return context.completeWorkflow(state);
          return deposit.amount() == 0
              ? new $STATE(0, state.units() / $UNIT $PAYOUT_ARGUMENT)
              : new $STATE(state.units() + $UNIT * deposit.amount(), state.paid() $ARGUMENT);
        }
        public Object createView($STATE state) { return new View(state.paid()); }
      }
      """;

  /** A logic with this unit has other code, but computes the same. */
  private static final String REFACTORED_UNIT = "Math.abs(1)";

  private static final Map<String, ByteString> RELEASES = new ConcurrentHashMap<>();

  /** An empty unit omits that version, and an empty factor the migration. */
  enum Variant {
    FIRST_VERSION("1", "", ""),
    CENTS("1", "1", "1"),
    MILLS("1", "10", "10"),
    MILLS_WITHOUT_SOURCE("", "10", "10"),
    /** The migration's code is the same. */
    MILLS_IN_BOTH_VERSIONS("10", "10", "1"),
    REFACTORED_MILLS("1", "Math.abs(10)", "Math.abs(10)"),
    REFACTORED(REFACTORED_UNIT, REFACTORED_UNIT, REFACTORED_UNIT),
    /** The field is empty in every stored state, and has a value after the payout. */
    ADDED_FIELD("1", "1", "1"),
    /** The migration gives the added field a value, which the stored state lacks. */
    COMPUTED_FIELD("1", "1", "1"),
    DROPPED_MIGRATION("", REFACTORED_UNIT, ""),
    REFACTORED_MIGRATION("1", "1", REFACTORED_UNIT),
    /** The steps are the same, so no field has a new meaning. */
    CORRECTED_MIGRATION("1", "1", "2");

    private final String sourceUnit;
    private final String targetUnit;
    private final String factor;

    Variant(String sourceUnit, String targetUnit, String factor) {
      this.sourceUnit = sourceUnit;
      this.targetUnit = targetUnit;
      this.factor = factor;
    }

    ByteString compileRelease() {
      String migration =
          factor.isEmpty()
              ? ""
              : "@Migration(from = 1) static State migrateState(OldState old) { return new State(%s * old.units(), old.paid() $ARGUMENT); }"
                  .formatted(factor);
      boolean addsField = this == ADDED_FIELD || this == COMPUTED_FIELD;
      String versions =
          createLogic("1", "OldState", sourceUnit, "")
                  .replace("$PAYOUT_ARGUMENT", "")
                  .replace("$ARGUMENT", "")
              + createLogic("2", "State", targetUnit, migration)
                  .replace("$PAYOUT_ARGUMENT", addsField ? ", Optional.of(1L)" : "")
                  .replace(
                      "$ARGUMENT",
                      switch (this) {
                        case ADDED_FIELD -> ", Optional.empty()";
                        case COMPUTED_FIELD -> ", Optional.of(1L)";
                        default -> "";
                      });
      return RELEASES.computeIfAbsent(
          SOURCE
              .replace("$VERSIONS", versions)
              .replace("$FIELD", addsField ? ", Optional<Long> peak" : ""),
          AccountReleases::compileRelease);
    }

    private static String createLogic(String version, String state, String unit, String migration) {
      return unit.isEmpty()
          ? ""
          : LOGIC
              .replace("$VERSION", version)
              .replace("$STATE", state)
              .replace("$UNIT", unit)
              .replace("$MIGRATION", migration);
    }
  }

  private final TestPartition partition = new TestPartition();
  private final TestWorker worker = partition.startWorker();
  private final TestRollouts rollouts = new TestRollouts(partition, worker);

  @AfterEach
  void stopWorker() {
    rollouts.close();
    partition.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"MILLS", "MILLS_WITHOUT_SOURCE", "MILLS_IN_BOTH_VERSIONS"})
  void takeoverThatChangesAUnitIsRefused(Variant variant) {
    migrateStream();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertRefused(deployRelease(variant));
    }
    assertThat(payOut()).isEqualTo(100);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFACTORED", "ADDED_FIELD", "DROPPED_MIGRATION", "CORRECTED_MIGRATION"})
  void ordinaryTakeoverNeedsNoFlag(Variant variant) {
    migrateStream();

    assertCompleted(deployRelease(variant));
    assertCompleted(rollouts.finalizeTakeover());
    assertThat(payOut()).isEqualTo(100);
  }

  @Test
  void addedFieldThatTheMigrationComputesMustBeNamed() {
    migrateStream();

    assertThat(deployRelease(Variant.COMPUTED_FIELD).getFailure().getMessage())
        .contains(STREAM, "a migration has stored", "field peak (absent -> 1)")
        .endsWith("--accept-change peak");
    assertCompleted(deployRelease(Variant.COMPUTED_FIELD, "peak"));
    assertCompleted(rollouts.finalizeTakeover());
    assertThat(payOut()).isEqualTo(100);
  }

  @Test
  void droppedMigrationCanReturnButNotWithAnotherUnit() {
    migrateStream();
    assertCompleted(deployRelease(Variant.DROPPED_MIGRATION));
    assertCompleted(rollouts.finalizeTakeover());

    assertRefused(deployRelease(Variant.MILLS));
    assertCompleted(deployRelease(Variant.ADDED_FIELD));
  }

  @Test
  void namedFieldKeepsItsStoredValueAndCoversLaterTakeovers() {
    migrateStream();

    assertCompleted(deployRelease(Variant.MILLS, "units"));
    assertCompleted(rollouts.finalizeTakeover());
    assertCompleted(deployRelease(Variant.REFACTORED_MILLS));
    assertCompleted(rollouts.finalizeTakeover());
    assertThat(payOut()).isEqualTo(10);
  }

  /** A reset can reopen the stream, and restore the stored state. */
  @ParameterizedTest
  @EnumSource(names = {"MILLS", "MILLS_IN_BOTH_VERSIONS"})
  void finalizationComparesTheMigrationOfAClosedStream(Variant variant) {
    migrateStream();
    worker.sendSignal(STREAM, "Close", "{}");
    assertCompleted(deployRelease(variant));

    assertRefused(rollouts.finalizeTakeover());
    assertCompleted(
        rollouts.finalizeTakeover(RolloutRequest.newBuilder().addAcceptedFields("units")));
  }

  @Test
  void reopeningAfterTwoTakeoversComparesTheStoredState() {
    migrateStream();
    worker.sendSignal(STREAM, "Close", "{}");
    assertCompleted(deployRelease(Variant.MILLS));
    assertCompleted(deployRelease(Variant.REFACTORED_MILLS));

    assertThatThrownBy(this::reopenStream)
        .hasMessageContainingAll("a migration has stored", "field units (100 -> 1000)");
  }

  @ParameterizedTest
  @EnumSource(names = {"ADDED_FIELD", "DROPPED_MIGRATION", "CORRECTED_MIGRATION"})
  void reopeningAfterOrdinaryTakeoversNeedsNoFlag(Variant variant) {
    migrateStream();
    worker.sendSignal(STREAM, "Close", "{}");
    assertCompleted(deployRelease(Variant.REFACTORED_MIGRATION));
    assertCompleted(deployRelease(variant));

    reopenStream();
    assertThat(payOut()).isEqualTo(100);
  }

  private void reopenStream() {
    Futures.await(
        worker.client.resetWorkflow(
            ResetWorkflowRequest.newBuilder()
                .setStreamId(STREAM)
                .setRequestId(UUID.randomUUID().toString())
                .setUndoClose(true)
                .build()));
  }

  /** Stores a state of 100 cents. */
  private void migrateStream() {
    assertCompleted(deployRelease(Variant.FIRST_VERSION));
    worker.sendDeposit(STREAM, 100);
    assertCompleted(deployRelease(Variant.CENTS));
    assertCompleted(rollouts.finalizeTakeover());
    worker
        .runtime
        .getContext()
        .migrateStream(STREAM, UUID.randomUUID().toString(), Set.of(1), 2, false, _ -> {});
    assertThat(partition.getHead(STREAM).getPin().getLogicVersion()).isEqualTo(2);
  }

  private Rollout deployRelease(Variant variant, String... acceptedFields) {
    return rollouts.deployRelease(variant.compileRelease(), acceptedFields);
  }

  private long payOut() {
    worker.sendDeposit(STREAM, 0);
    return worker.getBalance(STREAM);
  }

  private static void assertCompleted(Rollout rollout) {
    assertThat(rollout.getPhase())
        .as(rollout.getFailure().getMessage())
        .isEqualTo(RolloutPhase.ROLLOUT_COMPLETED);
  }

  private static void assertRefused(Rollout rollout) {
    assertThat(rollout.getPhase()).isEqualTo(RolloutPhase.ROLLOUT_FAILED);
    assertThat(rollout.getFailure().getMessage())
        .contains(STREAM, "a migration has stored", "field units (100 -> 1000)")
        .endsWith("--accept-change units");
  }
}
