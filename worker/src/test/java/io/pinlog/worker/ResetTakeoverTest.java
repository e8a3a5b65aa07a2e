package io.pinlog.worker;

import static io.pinlog.worker.WorkerTestBase.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.client.Futures;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A takeover does not misread a field outside the view, in a state that a reset has stored. */
@Timeout(180)
class ResetTakeoverTest {
  /** A deposit of 0 pays out, which is the first time that the view shows the deposits. */
  private static final String SOURCE =
      """
      package account;
      import io.pinlog.sdk.*;
      import java.util.Optional;
      public final class Account {
        $STATE
        public record View(long balance) {}
        public sealed interface Event {}
        public record Deposit(long amount) implements Event {}
        public record Annotate(String text) implements Event {}
        public record Close() implements Event {}
        @Workflow(type = "account", version = 1, startsOn = Deposit.class)
        public static final class AccountLogic implements Logic<State, Event> {
          $MEMBERS
          public State createInitialState() { return createState(0, 0); }
          public State applyEvent(State state, Event event, Context context) {
            $GUARD
            if (event instanceof Deposit deposit) {
              return deposit.amount() == 0
                  ? createState(0, getCents(state))
                  : createState(getCents(state) + deposit.amount(), state.paid());
            }
            return event instanceof Close ? context.completeWorkflow(state) : state;
          }
          public Object createView(State state) { return new View(state.paid()); }
        }
      }
      """;

  private static final String STATE = "public record State(long units, long paid, String note) {}";
  private static final Map<String, ByteString> RELEASES = new ConcurrentHashMap<>();

  enum Variant {
    CENTS(STATE, "cents, paid, \"\"", "state.units()", ""),
    REFACTORED(STATE, "cents, paid, \"\"", "0 + state.units()", "static void doNothing() {}"),
    MILLS(STATE, "10 * cents, paid, \"\"", "state.units() / 10", ""),
    REFACTORED_MILLS(
        STATE, "10 * cents, paid, \"\"", "state.units() / 10", "static void doNothing() {}"),
    MICROS(STATE, "10_000 * cents, paid, \"\"", "state.units() / 10_000", ""),
    /** Cannot repeat a reset that reapplies an annotation to 60 cents. */
    STRICT_MILLS(
        STATE,
        "10 * cents, paid, \"\"",
        "state.units() / 10",
        """
        static void requireOtherBalance(State state, Event event) {
          if (event instanceof Annotate && getCents(state) == 60) throw new IllegalStateException();
        }
        """),
    /** The field is empty in every stored state, and has a value after the first payout. */
    ADDED_FIELD(
        "public record State(long units, long paid, String note, Optional<Long> peak) {}",
        "cents, paid, \"\", paid == 0 ? Optional.empty() : Optional.of(paid)",
        "state.units()",
        ""),
    /** Pays from a field that it computes from past events. */
    COMPUTED_FIELD(
        "public record State(long units, long paid, String note, Optional<Long> mills) {}",
        "cents, paid, \"\", Optional.of(10 * cents)",
        "state.mills().orElse(0L) / 10",
        ""),
    STRICT_COMPUTED_FIELD(
        "public record State(long units, long paid, String note, Optional<Long> mills) {}",
        "cents, paid, \"\", Optional.of(10 * cents)",
        "state.mills().orElse(0L) / 10",
        """
        static void requireOtherBalance(State state, Event event) {
          if (event instanceof Annotate && getCents(state) == 60) throw new IllegalStateException();
        }
        """),
    /** The decoder calls the constructor, which gives a stored state the computed value. */
    DERIVED_FIELD(
        """
        public record State(long units, long paid, String note, Optional<Long> mills) {
          public State { mills = Optional.of(mills.orElse(10 * units)); }
        }""",
        "cents, paid, \"\", Optional.of(10 * cents)",
        "state.mills().orElse(0L) / 10",
        ""),
    UNREAD_FIELD(
        "public record State(long units, long paid, String note, Optional<Long> peak) {}",
        "cents, paid, \"\", Optional.of(cents)",
        "state.units()",
        ""),
    /** The upcaster cannot know the note that the steps compute. */
    UPCAST_MILLS(
        "@Schema(version = 2) " + STATE,
        "10 * cents, paid, \"mills\"",
        "state.units() / 10",
        """
        @Schema(name = "State", version = 1) public record OldState(long units, long paid, String note) {}
        @Upcaster static State upcast(OldState old) { return new State(10 * old.units(), old.paid(), ""); }
        """);

    private final String source;

    Variant(String state, String arguments, String cents, String members) {
      source =
          SOURCE
              .replace("$STATE", state)
              .replace(
                  "$GUARD",
                  members.contains("requireOtherBalance")
                      ? "requireOtherBalance(state, event);"
                      : "")
              .replace(
                  "$MEMBERS",
                  """
                  static State createState(long cents, long paid) { return new State(%s); }
                  static long getCents(State state) { return %s; }
                  %s"""
                      .formatted(arguments, cents, members));
    }

    ByteString compileRelease() {
      return RELEASES.computeIfAbsent(source, AccountReleases::compileRelease);
    }
  }

  /** Each ends with a reset record whose state, or that of an earlier one, has 100 cents. */
  enum History {
    RESET,
    REAPPLIED_INPUT,
    /** The second restores the state of the first, which every release encodes alike. */
    TWO_RESETS,
    /** The new release's snapshot hides the record from later jobs. */
    LONG_TAIL
  }

  private final TestPartition partition = new TestPartition();
  private final TestWorker worker = partition.startWorker();
  private final TestRollouts rollouts = new TestRollouts(partition, worker);

  @BeforeEach
  void deployFirstRelease() {
    assertCompleted(deployRelease(Variant.CENTS));
  }

  @AfterEach
  void stopWorker() {
    rollouts.close();
    partition.close();
  }

  @ParameterizedTest
  @EnumSource(History.class)
  void takeoverThatChangesAUnitIsRefused(History history) {
    storeHistory(history);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertRefused(deployRelease(Variant.MILLS), "(100 -> 1000)");
    }
    assertThat(payOut()).isEqualTo(100);
  }

  @Test
  void targetStatesDecideIfTheNewReleaseCannotRepeatTheReset() {
    worker.sendDeposit(STREAM, 60);
    worker.sendDeposit(STREAM, 7);
    worker.sendSignal(STREAM, "Annotate", "{'text':''}");
    resetStream(createReset().setUndoSignal("Deposit"));

    assertRefused(deployRelease(Variant.STRICT_MILLS), "(60 -> 600)");
    assertRefused(deployRelease(Variant.STRICT_COMPUTED_FIELD), "mills", "(absent -> 600)");
  }

  @ParameterizedTest
  @EnumSource(History.class)
  void takeoverThatComputesAnAddedFieldIsRefused(History history) {
    storeHistory(history);

    assertRefused(deployRelease(Variant.COMPUTED_FIELD), "mills", "(absent -> 1000)");
    assertThat(payOut()).isEqualTo(100);
  }

  @Test
  void namedAddedFieldStaysEmpty() {
    storeHistory(History.TWO_RESETS);

    assertRefused(deployRelease(Variant.UNREAD_FIELD), "peak", "(absent -> 100)");
    assertCompleted(deployRelease(Variant.UNREAD_FIELD, "peak"));
    assertCompleted(rollouts.finalizeTakeover());
    assertThat(payOut()).isEqualTo(100);
  }

  /** The first resets store 0 cents, so only the last one shows the new unit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparisonStartsAtTheSegmentOfTheTarget(boolean hasPosition) {
    int resetCount = 40;
    worker.sendDeposit(STREAM, 0);
    for (int index = 0; index < 400; index++) {
      worker.sendSignal(STREAM, "Annotate", "{'text':''}");
    }
    for (int index = 1; index <= resetCount; index++) {
      worker.sendDeposit(STREAM, index == resetCount ? 100 : 0);
      long position = partition.getHead(STREAM).getNextPosition() - 1;
      worker.sendDeposit(STREAM, 7);
      resetStream(
          hasPosition
              ? createReset().setToPosition(position)
              : createReset().setUndoSignal("Deposit"));
    }
    AtomicInteger prefixReadCount = new AtomicInteger();
    partition.isUnanswered =
        request -> {
          prefixReadCount.addAndGet(readsFirstRecord(request.getStoreQuery()) ? 1 : 0);
          return false;
        };

    assertRefused(deployRelease(Variant.MILLS), "(100 -> 1000)");
    assertThat(prefixReadCount.get()).isBetween(1, resetCount / 2);
  }

  /** A read that names a release asks for its snapshot. */
  private static boolean readsFirstRecord(StoreQuery query) {
    return (query.hasReadStream() && query.getReadStream().getFromPosition() == 0)
        || query.getReadHistories().getStartsList().stream()
            .anyMatch(start -> start.getFromPosition() == 0 && start.getRelease().isEmpty());
  }

  @ParameterizedTest
  @EnumSource(names = {"REFACTORED", "ADDED_FIELD", "DERIVED_FIELD", "UPCAST_MILLS"})
  void ordinaryTakeoverNeedsNoFlag(Variant variant) {
    storeHistory(History.TWO_RESETS);

    assertCompleted(deployRelease(variant));
    assertCompleted(rollouts.finalizeTakeover());
    assertThat(payOut()).isEqualTo(100);
  }

  @Test
  void changeThatNoStoredStateMeetsNeedsNoFlag() {
    worker.sendDeposit(STREAM, 5);
    worker.sendDeposit(STREAM, 0);
    worker.sendDeposit(STREAM, 7);
    resetStream(createReset().setToPosition(1));
    worker.sendDeposit(STREAM, 100);

    assertCompleted(deployRelease(Variant.MILLS));
    assertCompleted(rollouts.finalizeTakeover());
    assertThat(payOut()).isEqualTo(100);
  }

  @Test
  void namedFieldKeepsItsStoredValueAndCoversOneChange() {
    storeHistory(History.RESET);

    assertRefused(deployRelease(Variant.MILLS, "note"), "(100 -> 1000)");
    assertCompleted(deployRelease(Variant.MILLS, "units"));
    assertCompleted(rollouts.finalizeTakeover());
    assertCompleted(deployRelease(Variant.REFACTORED_MILLS));
    assertCompleted(rollouts.finalizeTakeover());
    assertRefused(deployRelease(Variant.MICROS), "(1000 -> 1000000)");
    assertThat(payOut()).isEqualTo(10);
  }

  /** A reset can reopen the stream, and restore the stored state. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finalizationComparesTheResetOfAClosedStream(boolean hasSecondTakeover) {
    storeHistory(History.RESET);
    worker.sendSignal(STREAM, "Close", "{}");
    assertCompleted(deployRelease(Variant.MILLS));
    if (hasSecondTakeover) {
      assertCompleted(deployRelease(Variant.REFACTORED_MILLS));
    }

    assertRefused(rollouts.finalizeTakeover(), "(100 -> 1000)");
    assertCompleted(
        rollouts.finalizeTakeover(RolloutRequest.newBuilder().addAcceptedFields("units")));
  }

  /** Both takeovers skip the closed stream, and the first release shadows no later step. */
  @ParameterizedTest
  @EnumSource(History.class)
  void reopeningAfterTwoTakeoversComparesTheStoredState(History history) {
    storeHistory(history);
    worker.sendSignal(STREAM, "Close", "{}");
    assertCompleted(deployRelease(Variant.MILLS));
    assertCompleted(deployRelease(Variant.REFACTORED_MILLS));

    assertReopeningRefused();
    assertCompleted(rollouts.rollBack(0));
    assertReopeningRefused();
    assertCompleted(
        rollouts.finalizeTakeover(RolloutRequest.newBuilder().addAcceptedFields("units")));
    resetStream(createReset().setUndoClose(true));
  }

  @ParameterizedTest
  @EnumSource(History.class)
  void reopeningAfterOrdinaryTakeoversNeedsNoFlag(History history) {
    storeHistory(history);
    worker.sendSignal(STREAM, "Close", "{}");
    assertCompleted(deployRelease(Variant.REFACTORED));
    assertCompleted(deployRelease(Variant.ADDED_FIELD));

    resetStream(createReset().setUndoClose(true));
    assertThat(payOut()).isEqualTo(100);
  }

  @Test
  void reopeningKeepsTheStoredValueOfANamedField() {
    storeHistory(History.TWO_RESETS);
    worker.sendSignal(STREAM, "Close", "{}");
    assertCompleted(deployRelease(Variant.MILLS, "units"));
    assertCompleted(deployRelease(Variant.REFACTORED_MILLS));

    resetStream(createReset().setUndoClose(true));
    assertThat(payOut()).isEqualTo(10);
  }

  private void assertReopeningRefused() {
    assertThatThrownBy(() -> resetStream(createReset().setUndoClose(true)))
        .isInstanceOfSatisfying(
            PinlogException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.CONFLICT))
        .hasMessageContainingAll("field units (100 -> 1000)", "--accept-change units");
  }

  /** The preparation also misses a reset that follows its scan. */
  @Test
  void resetThatThePreparationHasMissedBlocksTheEndOfTheShadow() {
    storeHistory(History.RESET);
    assertCompleted(
        rollouts.deployRelease(
            DeployOptions.newBuilder()
                .setRelease(Variant.MILLS.compileRelease())
                .setSkipPreparation(true)));

    assertRefused(rollouts.finalizeTakeover(), "(100 -> 1000)");
    assertRefused(deployRelease(Variant.REFACTORED_MILLS), "(100 -> 1000)");
    assertCompleted(rollouts.rollBack(0));
    assertThat(payOut()).isEqualTo(100);
  }

  private void storeHistory(History history) {
    if (history == History.REAPPLIED_INPUT) {
      worker.sendDeposit(STREAM, 60);
      worker.sendSignal(STREAM, "Annotate", "{'text':''}");
      worker.sendDeposit(STREAM, 40);
      resetStream(createReset().setUndoSignal("Annotate"));
      return;
    }
    worker.sendDeposit(STREAM, 100);
    worker.sendDeposit(STREAM, 7);
    resetStream(createReset().setUndoSignal("Deposit"));
    if (history == History.TWO_RESETS) {
      resetStream(createReset().setToPosition(2));
    }
    for (int index = 0; history == History.LONG_TAIL && index < 300; index++) {
      worker.sendSignal(STREAM, "Annotate", "{'text':''}");
    }
  }

  private static ResetWorkflowRequest.Builder createReset() {
    return ResetWorkflowRequest.newBuilder()
        .setStreamId(STREAM)
        .setRequestId(UUID.randomUUID().toString());
  }

  private void resetStream(ResetWorkflowRequest.Builder request) {
    Futures.await(worker.client.resetWorkflow(request.setExact(request.hasToPosition()).build()));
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

  private static void assertRefused(Rollout rollout, String values) {
    assertRefused(rollout, "units", values);
  }

  private static void assertRefused(Rollout rollout, String field, String values) {
    assertThat(rollout.getPhase()).isEqualTo(RolloutPhase.ROLLOUT_FAILED);
    assertThat(rollout.getFailure().getMessage())
        .contains(STREAM, "field " + field + " " + values)
        .endsWith("--accept-change " + field);
  }
}
