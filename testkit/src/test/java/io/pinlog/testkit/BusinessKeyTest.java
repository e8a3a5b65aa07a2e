package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Digests;
import io.pinlog.api.v1.OutputManifest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.check.ReleaseChecks;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BusinessKeyTest {
  /** A request contains the time. The state lists the keys that the handler got. */
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.*;
      sealed interface Event {}
      record Note() implements Event {}
      record Approve(String invoice) implements Event {}
      @Internal record Paid(String key) implements Event {}
      record Payout(long timeMs) {}
      class Claim { List<String> keys = new ArrayList<>(); }
      @Workflow(type = "claim", version = 1, startsOn = Note.class)
      class ClaimLogic implements Logic<Claim, Event> {
        public Claim createInitialState() { return new Claim(); }
        public Claim applyEvent(Claim claim, Event event, Context context) {
          if (event instanceof Approve approve) {
            context.scheduleEffect("payout", new Payout(context.getTime().toEpochMilli()), approve.invoice());
          }
          if (event instanceof Paid paid) claim.keys.add(paid.key());
          return claim;
        }
      }
      @Effect(type = "claim", name = "payout", initialBackoffMs = Long.MAX_VALUE, maxBackoffMs = Long.MAX_VALUE)
      class PayoutHandler implements EffectHandler<Payout, Paid> {
        public Paid runEffect(Payout payout, EffectContext context) { return new Paid(context.getIdempotencyKey()); }
        public Paid createFailureEvent(Payout payout, String message) { return new Paid("failed"); }
      }
      """;

  private static final String UNKEYED_SOURCE = SOURCE.replace(", approve.invoice()", "");

  record Claim(List<String> keys) {}

  record Payout(long timeMs) {}

  /**
   * A restored cluster decides a lost payment again, at another time and maybe another position.
   */
  @Test
  void keyDependsOnlyOnTheStreamTheHandlerAndTheBusinessKey() {
    List<String> keys = payInvoices(SOURCE, "claim/a", 1, "A-1", "A-2", "A-1");

    assertThat(keys.get(0))
        .isEqualTo("478e4292854be3a784717de094eb6bc0")
        .isEqualTo(keys.get(2))
        .isNotEqualTo(keys.get(1));
    assertThat(payInvoices(SOURCE, "claim/a", 3, "A-2")).containsExactly(keys.get(1));
    assertThat(payInvoices(SOURCE, "claim/b", 1, "A-1")).doesNotContainAnyElementsOf(keys);
    assertThat(payInvoices(SOURCE.replace("\"payout\"", "\"refund\""), "claim/a", 1, "A-1"))
        .doesNotContainAnyElementsOf(keys);
    assertThat(payInvoices(UNKEYED_SOURCE, "claim/a", 1, "A-1", "A-1")).doesNotHaveDuplicates();
  }

  @Test
  void keyChangesNoDigestButFailsAReplayWithoutIt() {
    try (WorkflowTester tester = WorkflowTester.fromRelease(EngineTest.compileRelease(SOURCE));
        Release unkeyed = EngineTest.compileRelease(UNKEYED_SOURCE)) {
      StreamRecord first = tester.sendSignal("claim/a", "Note", 1, "{}");
      StreamRecord.Builder approval = sendApproval(tester, "claim/a", "A-1").toBuilder();
      approval.getDecisionsBuilder(0).clearBusinessKey();

      assertThat(Digests.computeDigest(first.getDigest(), approval))
          .isEqualTo(approval.getDigest());
      assertThatThrownBy(
              () ->
                  WorkflowInstance.createEmpty("claim/a")
                      .replayRecords(
                          tester.getHistory("claim/a"), pin -> unkeyed.getWorkflow("claim", 1)))
          .hasMessageContaining("with business key A-1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"\"", "\" \"", "\"\" + (char) 0xd800", "\"k\".repeat(1025)"})
  void invalidKeyFailsTheStep(String keyExpression) {
    assertThatThrownBy(
            () ->
                payInvoices(SOURCE.replace("approve.invoice()", keyExpression), "claim/a", 1, "A"))
        .hasMessageContaining("expected a businessKey of 1 to 1024 characters");
  }

  @Test
  void scanFindsTheHandlerAndTheRequestBeforeTheKey() {
    try (Release release = EngineTest.compileRelease(SOURCE)) {
      List<OutputManifest> outputs =
          ReleaseChecks.createManifest(release).getLogic(0).getOutputsList();
      assertThat(outputs)
          .map(output -> output.getTarget() + " " + output.getSchema().getType())
          .containsExactly("payout Payout");
    }
  }

  @Test
  void longestBackoffDoesNotOverflow() {
    try (WorkflowTester tester = WorkflowTester.fromRelease(EngineTest.compileRelease(SOURCE))) {
      tester.stubEffect(
          "payout",
          Payout.class,
          payout -> {
            throw new IllegalStateException("The bank is down");
          });
      tester.sendSignal("claim/a", "Note", 1, "{}");
      sendApproval(tester, "claim/a", "A-1");
      tester.advanceTime(Duration.ofDays(36_500));

      assertThat(tester.getState("claim/a", Claim.class).keys()).isEmpty();
    }
  }

  private static List<String> payInvoices(
      String source, String streamId, int noteCount, String... invoices) {
    try (WorkflowTester tester = WorkflowTester.fromRelease(EngineTest.compileRelease(source))) {
      for (int index = 0; index < noteCount; index++) {
        tester.sendSignal(streamId, "Note", 1, "{}");
        tester.advanceTime(Duration.ofHours(1));
      }
      for (String invoice : invoices) {
        sendApproval(tester, streamId, invoice);
        tester.advanceTime(Duration.ofSeconds(1));
      }
      return tester.getState(streamId, Claim.class).keys();
    }
  }

  private static StreamRecord sendApproval(WorkflowTester tester, String streamId, String invoice) {
    return tester.sendSignal(streamId, "Approve", 1, "{\"invoice\":\"" + invoice + "\"}");
  }
}
