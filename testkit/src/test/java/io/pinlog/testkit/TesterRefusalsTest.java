package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.engine.Release;
import java.time.Duration;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** The tester gives the statuses and refusals of a cluster. */
class TesterRefusalsTest {
  private static final String PROJECTOR =
      """
      @Projection(type = "claim", name = "totals", ignoresStateChanges = %s)
      class Totals implements Projector<Filed, Long> {
        public void applyEvent(Filed filed, RecordInfo record, Rows<Long> rows) { rows.mergeRow("all", 1L); }
        public Long mergeRows(Long left, Long right) { return left + right; }
      }
      """;

  @Test
  void workflowIsParkedAfterTheStepOfItsTimerHasFailed() {
    try (WorkflowTester tester = startClaim("")) {
      assertThat(tester.isParked("claim/1")).isFalse();
      assertThatThrownBy(() -> tester.advanceTime(Duration.ofDays(1)))
          .hasMessageContaining("Injected");
      assertThat(tester.isParked("claim/1")).isTrue();
      tester.cancelWorkflow("claim/1", "first");
      assertThat(tester.getStatus("claim/1")).isEqualTo(StreamStatus.STREAM_CANCELLED);
      assertConflict(() -> tester.cancelWorkflow("claim/1", "second"), "WORKFLOW_CLOSED");
    }
  }

  @Test
  void stateChangesNeedAProjectorThatDeclaresTheirEffect() {
    try (WorkflowTester tester = startClaim(PROJECTOR.formatted(false))) {
      tester.deployRelease(compileClaim(2, "", PROJECTOR.formatted(false)));
      assertConflict(() -> tester.cancelWorkflow("claim/1", ""), "PROJECTOR_INCOMPLETE");
      assertConflict(() -> tester.resetWorkflow("claim/1", 0), "PROJECTOR_INCOMPLETE");
      assertConflict(() -> tester.migrateWorkflow("claim/1", 2), "PROJECTOR_INCOMPLETE");

      tester.deployRelease(compileClaim(2, "", PROJECTOR.formatted(true)));
      tester.migrateWorkflow("claim/1", 2);
      tester.cancelWorkflow("claim/1", "");
      assertThat(tester.getHistory("claim/1")).hasSize(3);
    }
  }

  @Test
  void releaseThatChangesTheShapeOfAnEventIsRefused() {
    try (WorkflowTester tester = startClaim("")) {
      assertThatThrownBy(() -> tester.deployRelease(compileClaim(2, "long amount", "")))
          .hasMessageContaining("has changed its shape");
    }
  }

  private static void assertConflict(ThrowingCallable call, String reason) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            PinlogException.class,
            e -> {
              assertThat(e.getCode()).isEqualTo(ErrorCode.CONFLICT);
              assertThat(e.getFailure().getReason()).isEqualTo(reason);
            });
  }

  private static WorkflowTester startClaim(String projector) {
    WorkflowTester tester = WorkflowTester.fromRelease(compileClaim(1, "", projector));
    tester.sendSignal("claim/1", "Filed", 1, "{}");
    return tester;
  }

  private static Release compileClaim(int version, String eventFields, String projector) {
    return EngineTest.compileRelease(
        """
        import io.pinlog.sdk.*;
        sealed interface Event {}
        record Filed(%s) implements Event {}
        record Expired() implements Event {}
        record Claim() {}
        @Workflow(type = "claim", version = %d, startsOn = Filed.class)
        class ClaimLogic implements Logic<Claim, Event> {
          public Claim applyEvent(Claim claim, Event event, Context context) {
            if (event instanceof Expired) throw new IllegalStateException("Injected failure");
            context.startTimer("expiry", java.time.Duration.ofDays(1), new Expired());
            return new Claim();
          }
          @Migration(from = 1) static Claim migrateState(Claim old) { return old; }
        }
        %s
        """
            .formatted(eventFields, version, projector));
  }
}
