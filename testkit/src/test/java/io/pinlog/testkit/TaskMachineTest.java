package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.reset.ResetPlanner;
import io.pinlog.engine.reset.ResetTarget;
import io.pinlog.engine.task.TaskHost;
import io.pinlog.engine.task.TaskMachine;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Effect;
import io.pinlog.sdk.EffectContext;
import io.pinlog.sdk.EffectHandler;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.NonRetryableException;
import io.pinlog.sdk.Workflow;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskMachineTest {
  private static final String STREAM = "job/1";
  private static final Decision UNKNOWN_DECISION = Decision.newBuilder().setKindValue(999).build();

  /** Each letter is one attempt: it returns, throws, or throws a NonRetryableException. */
  record Job(String script, String result) {}

  @Workflow(type = "job", version = 1, startsOn = Job.class)
  static class JobLogic implements Logic<Job, Job> {
    @Override
    public Job applyEvent(Job state, Job job, Context context) {
      if (job.result().isEmpty()) {
        context.scheduleEffect("run", job);
      } else if (job.script().endsWith("!") && job.result().equals("attempt 1")) {
        throw new IllegalStateException("The logic refuses the first result");
      }
      return job;
    }
  }

  @Effect(type = "job", name = "run", maxAttempts = 3, initialBackoffMs = 10, maxBackoffMs = 15)
  static class JobHandler implements EffectHandler<Job, Job> {
    @Override
    public Job runEffect(Job job, EffectContext context) {
      String result = "attempt " + context.getAttempt();
      return switch (job.script().charAt(context.getAttempt() - 1)) {
        case 'T' -> throw new IllegalStateException(result);
        case 'N' -> throw new NonRetryableException(result);
        default -> new Job(job.script(), result);
      };
    }

    @Override
    public Job createFailureEvent(Job job, String message) {
      return new Job(job.script(), "failed " + message);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "R, attempt 1, 0",
    "N, failed attempt 1, 0",
    "TR, attempt 2, 10",
    "TN, failed attempt 2, 10",
    "TTR, attempt 3, 25",
    "TTN, failed attempt 3, 25",
    "TTT, failed attempt 3, 25"
  })
  void everySequenceOfAttemptsEndsWithOneEvent(String script, String result, long delayMs) {
    try (WorkflowTester tester = WorkflowTester.fromClasses(JobLogic.class, JobHandler.class)) {
      long startMs = tester.sendSignal(STREAM, new Job(script, "")).getTimeMs();
      tester.advanceTime(Duration.ofHours(1));

      assertThat(tester.getState(STREAM, Job.class).result()).isEqualTo(result);
      assertThat(tester.getHistory(STREAM))
          .map(StreamRecord::getTimeMs)
          .containsExactly(startMs, startMs + delayMs);
    }
  }

  @Test
  void keptResultIsAppliedAgainUntilItIsDiscarded() {
    try (WorkflowTester tester = WorkflowTester.fromClasses(JobLogic.class, JobHandler.class)) {
      tester.sendSignal(STREAM, new Job("RRR!", ""));
      for (int count = 0; count < 3; count++) {
        assertThatThrownBy(tester::runDueTasks).hasMessageContaining("refuses the first result");
        tester.deployRelease(Release.fromClasses(JobLogic.class, JobHandler.class));
      }

      tester.discardKeptResults(STREAM);
      tester.runDueTasks();

      // The discarding counts as the second attempt.
      assertThat(tester.getState(STREAM, Job.class).result()).isEqualTo("attempt 3");
    }
  }

  @Test
  void unknownKindCallsNoHost() {
    List<String> calls = new ArrayList<>();
    TaskHost host =
        (TaskHost)
            Proxy.newProxyInstance(
                TaskHost.class.getClassLoader(),
                new Class<?>[] {TaskHost.class},
                (proxy, method, arguments) -> calls.add(method.getName()));

    assertThatThrownBy(
            () ->
                TaskMachine.runAttempt(
                    Task.newBuilder().setDecision(UNKNOWN_DECISION).build(), 1, host))
        .hasMessageContaining("expected the decision kind of a task");
    assertThat(calls).isEmpty();
  }

  @Test
  void unknownKindRefusesAResetAcrossIt() {
    try (Release release = Release.fromClasses(JobLogic.class);
        WorkflowTester tester = WorkflowTester.fromRelease(release)) {
      StreamRecord first = tester.sendSignal(STREAM, new Job("", "none"));
      var request = ResetWorkflowRequest.newBuilder().setStreamId(STREAM).setToPosition(0).build();
      ResetPlanner planner =
          new ResetPlanner(
              request,
              ResetTarget.findTarget(request, List.of(first).iterator()),
              WorkflowInstance.createEmpty(STREAM)
                  .replayRecords(List.of(first), pin -> release.getWorkflow("job", 1)),
              WorkflowInstance::reapplyInput);
      planner.addRecord(first);

      assertThatThrownBy(
              () ->
                  planner.addRecord(
                      first.toBuilder().setPosition(1).addDecisions(UNKNOWN_DECISION).build()))
          .hasMessageContaining("found another at position 1");
    }
  }
}
