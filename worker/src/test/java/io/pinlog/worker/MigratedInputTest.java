package io.pinlog.worker;

import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.client.Futures;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** An input keeps its meaning when a migration, or its undo, gives it to another logic version. */
class MigratedInputTest extends WorkerTestBase {
  private static final String SOURCE =
      """
      package account;
      import io.pinlog.sdk.*;
      public final class Account {
        public record State(long balance) {}
        $EVENTS
        @Workflow(type = "account", version = $VERSION, startsOn = Charge.class)
        public static final class AccountLogic implements Logic<State, Charge>$INTERFACE {
          @Migration(from = 1) static State migrateState(State old) { return old; }
          public State createInitialState() { return new State(0); }
          public State applyEvent(State state, Charge charge, Context context) {
            if (charge.amount() < 0) context.sendSignal("unknown/a", charge);
            return new State(state.balance() + $AMOUNT);
          }
          $METHODS
        }
      }
      """;

  private static final String OLD_EVENTS = "public record Charge(long amount) {}";

  private static final String NEW_EVENTS =
      """
      @Schema(version = 2) public record Charge(long amount, long rate) {}
      @Schema(name = "Charge", version = 1) public record ChargeV1(long amount) {}
      """;

  private static final String CONVERTERS =
      """
      @Upcaster static Charge addRate(ChargeV1 old) { return new Charge(old.amount(), 1); }
      @Downcaster static ChargeV1 dropRate(Charge charge) { return new ChargeV1(charge.amount()); }
      """;

  private static final String REFUSAL_HANDLER =
      "public Charge createRefusalEvent(SignalRefusal refusal) { return new Charge(1); }";

  @Test
  void undoAppliesADowncastSignalAsItWasSent() {
    ByteString first = compileRelease(1, NEW_EVENTS, CONVERTERS);
    partition.deployVersions(assignVersion(1, first));
    sendCharge(2, "{'amount':1,'rate':10}");
    // The first release still supplies the converters.
    partition.deployType(
        StreamTypeDeployment.newBuilder()
            .setStartVersion(2)
            .addVersions(assignVersion(1, first))
            .addVersions(assignVersion(2, compileRelease(2, OLD_EVENTS, ""))),
        first);
    migrateStream(2);
    sendCharge(2, "{'amount':5,'rate':10}");
    assertThat(worker.getBalance(STREAM)).isEqualTo(15);

    Futures.await(
        worker.client.resetWorkflow(
            ResetWorkflowRequest.newBuilder()
                .setStreamId(STREAM)
                .setRequestId("undo")
                .setUndoMigration(true)
                .build()));
    assertThat(worker.getBalance(STREAM)).isEqualTo(60);
  }

  @Test
  void pendingSignalNeedsARefusalHandlerIfItsSenderHasOne() {
    ByteString first = compileRelease(1, OLD_EVENTS, REFUSAL_HANDLER);
    partition.deployVersions(assignVersion(1, first));
    sendCharge(1, "{'amount':-1}");
    partition.deployVersions(
        assignVersion(1, first),
        assignVersion(2, compileRelease(2, OLD_EVENTS, "")),
        assignVersion(3, compileRelease(3, OLD_EVENTS, REFUSAL_HANDLER)));

    assertThatThrownBy(() -> migrateStream(2))
        .hasMessageContaining("cannot finish the pending SEND_SIGNAL unknown/a")
        .hasMessageContaining("RefusalHandler");
    migrateStream(3);
    assertThat(partition.getHead(STREAM).getPin().getLogicVersion()).isEqualTo(3);
  }

  @Test
  void pendingSignalOfASenderWithoutARefusalHandlerNeedsNone() {
    ByteString first = compileRelease(1, OLD_EVENTS, "");
    partition.deployVersions(assignVersion(1, first));
    sendCharge(1, "{'amount':-1}");
    partition.deployVersions(
        assignVersion(1, first), assignVersion(2, compileRelease(2, OLD_EVENTS, "")));

    migrateStream(2);
    assertThat(partition.getHead(STREAM).getPin().getLogicVersion()).isEqualTo(2);
  }

  private void sendCharge(int schemaVersion, String json) {
    Payload payload =
        TestWorker.createPayload("Charge", json).toBuilder()
            .setSchemaVersion(schemaVersion)
            .build();
    Futures.await(worker.client.sendSignal(STREAM, UUID.randomUUID().toString(), payload));
  }

  private void migrateStream(int version) {
    worker
        .runtime
        .getContext()
        .migrateStream(STREAM, "migration-" + version, Set.of(1), version, false, _ -> {});
  }

  private static ByteString compileRelease(int version, String events, String methods) {
    return AccountReleases.compileRelease(
        SOURCE
            .replace("@Migration(from = 1)", version == 1 ? "" : "@Migration(from = 1)")
            .replace("$VERSION", Integer.toString(version))
            .replace("$EVENTS", events)
            .replace(
                "$INTERFACE", methods.equals(REFUSAL_HANDLER) ? ", RefusalHandler<Charge>" : "")
            .replace(
                "$AMOUNT",
                "charge.amount()" + (events.equals(NEW_EVENTS) ? " * charge.rate()" : ""))
            .replace("$METHODS", methods));
  }
}
