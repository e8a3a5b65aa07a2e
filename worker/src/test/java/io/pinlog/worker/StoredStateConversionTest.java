package io.pinlog.worker;

import static io.pinlog.worker.WorkerTestBase.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.client.Futures;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The check of a withdrawn release's reset, which has converted the inputs that it reapplied. */
class StoredStateConversionTest {
  private static final String SOURCE =
      """
      package account;
      import io.pinlog.sdk.*;
      public final class Account {
        public record State(long balance) {}
        @Schema(version = $VERSION) public record Deposit(long amount) {}
        @Workflow(type = "account", version = $VERSION, startsOn = Deposit.class)
        public static final class AccountLogic implements Logic<State, Deposit> {
          $MEMBERS
          public State createInitialState() { return new State(0); }
          public State applyEvent(State state, Deposit deposit, Context context) {
            return new State(state.balance() + deposit.amount());
          }
        }
      }
      """;

  private static final String SECOND_VERSION_MEMBERS =
      """
      @Schema(name = "Deposit", version = 1) public record OldDeposit(long amount) {}
      @Migration(from = 1) static State migrateState(State old) { return old; }
      @Upcaster static Deposit upcast(OldDeposit old) { return new Deposit(old.amount()); }
      @Downcaster static OldDeposit downcast(Deposit deposit) { return new OldDeposit(%d * deposit.amount()); }
      """;

  private final TestPartition partition = new TestPartition();
  private final TestWorker worker = partition.startWorker();
  private final TestRollouts rollouts = new TestRollouts(partition, worker);

  @AfterEach
  void stopWorker() {
    rollouts.close();
    partition.close();
  }

  @Test
  void laterConverterDoesNotParkAnUndoneMigration() {
    deployRelease(1, "");
    worker.sendDeposit(STREAM, 100);
    deployRelease(2, SECOND_VERSION_MEMBERS.formatted(1));
    worker.runtime.getContext().migrateStream(STREAM, "migration", Set.of(1), 2, false, _ -> {});
    Payload deposit =
        TestWorker.createPayload("Deposit", "{'amount':10}").toBuilder()
            .setSchemaVersion(2)
            .build();
    Futures.await(worker.client.sendSignal(STREAM, "deposit", deposit));
    deployRelease(1, "static void doNothing() {}");
    assertCompleted(rollouts.finalizeTakeover());
    Futures.await(
        worker.client.resetWorkflow(
            ResetWorkflowRequest.newBuilder()
                .setStreamId(STREAM)
                .setRequestId("undo")
                .setUndoMigration(true)
                .build()));
    assertThat(assertCompleted(rollouts.rollBack(0)).getParking().getDivergedCount()).isZero();

    deployRelease(2, SECOND_VERSION_MEMBERS.formatted(2));

    worker.sendDeposit(STREAM, 1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(111);
  }

  private void deployRelease(int version, String members) {
    ByteString release =
        AccountReleases.compileRelease(
            SOURCE.replace("$VERSION", Integer.toString(version)).replace("$MEMBERS", members));
    assertCompleted(rollouts.deployRelease(release));
  }

  private static Rollout assertCompleted(Rollout rollout) {
    assertThat(rollout.getPhase())
        .as(rollout.getFailure().getMessage())
        .isEqualTo(RolloutPhase.ROLLOUT_COMPLETED);
    return rollout;
  }
}
