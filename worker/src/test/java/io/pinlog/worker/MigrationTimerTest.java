package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A migration's timer decisions are stored once, replay without it, and can be undone. */
class MigrationTimerTest extends WorkerTestBase {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.time.Duration;
      @Workflow(type = "account", version = 1, startsOn = Account.Open.class)
      public final class Account implements Logic<Account.State, Account.Event> {
        public record State(String fired) {}
        public sealed interface Event {}
        public record Open() implements Event {}
        public record Due(String name) implements Event {}
        public record Obsolete() implements Event {}
        // MIGRATION
        public State applyEvent(State state, Event event, Context context) {
          if (event instanceof Due due) return new State(state.fired() + due.name());
          context.startTimer("approval", Duration.ofDays(14), new Due("old"));
          context.startTimer("kept", Duration.ofDays(1), new Due("kept"));
          context.startTimer("reminder", Duration.ofDays(7), new Obsolete());
          return new State("");
        }
      }
      """;
  private static final String DECISIONS =
      """
      context.startTimer("approval", context.getTimers().get("approval").plus(Duration.ofDays(16)), new Due("new"));
      context.cancelTimer("reminder");
      context.cancelTimer("absent");
      context.startTimer("late", Duration.ofDays(-1), new Due("late"));
      """;
  private static final ByteString FIRST = AccountReleases.compileRelease(SOURCE);
  private static final ByteString SECOND = compileSecondVersion(DECISIONS);

  private final List<FieldChange> changes = new CopyOnWriteArrayList<>();

  /** This version cannot read the event of the timer "reminder". */
  private static ByteString compileSecondVersion(String decisions) {
    return AccountReleases.compileRelease(
        SOURCE
            .replace("version = 1", "version = 2")
            .replace("Obsolete", "Reminder")
            .replace(
                "// MIGRATION",
                "@Migration(from = 1) static State migrate(State state, MigrationContext context) { %s return state; }"
                    .formatted(decisions)));
  }

  @BeforeEach
  @Override
  void startWorker() {
    partition.deployVersions(assignVersion(1, FIRST));
    worker = partition.startWorker();
    worker.sendSignal(STREAM, "Open", "{}");
  }

  @Test
  void decisionsTakeEffectOnceAndReplay() {
    long dueTimeMs = listDueTimes().get("approval");
    partition.deployVersions(assignVersion(1, FIRST), assignVersion(2, SECOND));
    migrateStream(/* dryRun= */ true);
    assertThat(changes)
        .extracting(change -> change.getKind() + " " + change.getPath())
        .containsExactly(
            "TIMER_REPLACED approval",
            "TIMER_STARTED late",
            "TIMER_OVERDUE late",
            "TIMER_CANCELLED reminder");
    assertThat(listDueTimes()).containsOnlyKeys("approval", "kept", "reminder");

    migrateStream(/* dryRun= */ false);
    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 3);
    partition.deleteSnapshot(STREAM, SECOND);
    restartWorker();
    migrateStream(/* dryRun= */ false);

    assertThat(await(worker.client.getWorkflow(STREAM)).getState().toStringUtf8())
        .isEqualTo("{\"fired\":\"late\"}");
    assertThat(listDueTimes())
        .containsOnlyKeys("approval", "kept")
        .containsEntry("approval", dueTimeMs + Duration.ofDays(16).toMillis());
    List<StreamRecord> records = partition.readRecords(STREAM);
    assertThat(records).hasSize(3);
    assertThat(records.get(1).getDigest())
        .isNotEqualTo(
            Digests.computeDigest(
                records.get(0).getDigest(), records.get(1).toBuilder().clearDecisions()));
    worker
        .runtime
        .getContext()
        .verifyStream(STREAM, pin -> pin.getLogicVersion() == 1 ? FIRST : SECOND);
  }

  @Test
  void undoRestartsOnlyTheNamedTimers() {
    Map<String, Long> dueTimes = listDueTimes();
    partition.deployVersions(assignVersion(1, FIRST), assignVersion(2, SECOND));
    migrateStream(/* dryRun= */ false);
    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 3);
    var undo = ResetWorkflowRequest.newBuilder().setStreamId(STREAM).setUndoMigration(true);

    assertThat(
            assertFailure(
                    worker.client.resetWorkflow(undo.setRequestId("a").build()), ErrorCode.CONFLICT)
                .getMessage())
        .contains("timer:approval", "timer:reminder");
    await(
        worker.client.resetWorkflow(
            undo.setRequestId("b").addRun("timer:approval").addSkip("timer:reminder").build()));

    dueTimes.remove("reminder");
    assertThat(listDueTimes()).isEqualTo(dueTimes);
    assertThat(await(worker.client.getWorkflow(STREAM)).getState().toStringUtf8())
        .doesNotContain("late");
  }

  @Test
  void shadowMustDecideTheSameTimers() {
    ByteString takeover = compileSecondVersion(DECISIONS.replace("16", "17"));
    partition.deployVersions(
        assignVersion(1, FIRST), assignVersion(2, takeover).setShadowRelease(SECOND));
    assertThatThrownBy(() -> migrateStream(/* dryRun= */ false))
        .hasMessageContainingAll("START_TIMER approval", "pinlog finalize");
    assertThat(partition.readRecords(STREAM)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "context.cancelTimer(\"kept\"); | cannot finish the pending START_TIMER reminder",
        "context.startTimer(\"a\", Duration.ZERO, state); | expected an event of this logic",
        "((Context) context).scheduleEffect(\"a\", state); | ClassCastException"
      })
  void invalidMigrationStoresNothing(String decisions, String expectedMessage) {
    partition.deployVersions(
        assignVersion(1, FIRST), assignVersion(2, compileSecondVersion(decisions)));
    assertThatThrownBy(() -> migrateStream(/* dryRun= */ false))
        .hasMessageContaining(expectedMessage);
    assertThat(listDueTimes()).containsOnlyKeys("approval", "kept", "reminder");
  }

  private void migrateStream(boolean dryRun) {
    worker
        .runtime
        .getContext()
        .migrateStream(
            STREAM,
            "migration",
            Set.of(1),
            2,
            dryRun,
            diff -> changes.addAll(diff.listTimerChanges(System.currentTimeMillis())));
  }

  private Map<String, Long> listDueTimes() {
    Map<String, Long> dueTimes = new TreeMap<>();
    await(partition.store.listTasks(STREAM, "", 10))
        .getTasksList()
        .forEach(task -> dueTimes.put(task.getDecision().getName(), task.getDueTimeMs()));
    return dueTimes;
  }
}
