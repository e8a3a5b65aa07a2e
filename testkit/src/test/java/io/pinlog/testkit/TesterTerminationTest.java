package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.ParentClosePolicy;
import io.pinlog.sdk.Workflow;
import org.junit.jupiter.api.Test;

/** The test kit orders a termination and earlier signals as a cluster does. */
class TesterTerminationTest {
  private static final String CHILD = "job/child";

  record Command(String name) {}

  record Job(int commandCount) {}

  @Workflow(type = "job", version = 1, startsOn = Command.class)
  static final class JobLogic implements Logic<Job, Command> {
    @Override
    public Job createInitialState() {
      return new Job(0);
    }

    @Override
    public Job applyEvent(Job job, Command command, Context context) {
      switch (command.name()) {
        case "start" -> {
          context.startChild(CHILD, new Command("first"), ParentClosePolicy.TERMINATE);
          context.sendSignal(CHILD, new Command("throw"));
          context.sendSignal(CHILD, new Command("second"));
        }
        case "nest" -> {
          if (context.getKey().length() < 3) {
            context.startChild(
                "job/" + context.getKey() + "x", command, ParentClosePolicy.TERMINATE);
          } else {
            context.startChild(CHILD, new Command("first"), ParentClosePolicy.TERMINATE);
            context.sendSignal(CHILD, new Command("second"));
            context.completeWorkflow(job);
          }
        }
        case "complete" -> context.completeWorkflow(job);
        case "throw" -> throw new IllegalStateException("Requested failure");
        default -> context.emitEvent(command);
      }
      return new Job(job.commandCount() + 1);
    }
  }

  @Test
  void signalAfterARefusedNestedStartStartsNoWorkflow() {
    try (WorkflowTester tester = WorkflowTester.fromClasses(JobLogic.class)) {
      tester.sendSignal("job/x", new Command("nest"));
      tester.runDueTasks();

      assertThat(tester.getHistory("job/xxx")).isNotEmpty();
      assertThat(tester.listPendingDeliveries()).isEmpty();
      assertThat(tester.getHistory(CHILD)).isEmpty();
    }
  }

  @Test
  void terminationEndsOnlyTheSignalThatThrows() {
    try (WorkflowTester tester = WorkflowTester.fromClasses(JobLogic.class)) {
      tester.sendSignal("job/parent", new Command("start"));
      tester.runDueTasks();
      assertThat(tester.listPendingDeliveries()).hasSize(2);

      tester.sendSignal("job/parent", new Command("complete"));
      tester.runDueTasks();
      tester.runDueTasks();

      assertThat(tester.listPendingDeliveries()).isEmpty();
      assertThat(tester.getEmittedEvents(CHILD, Command.class))
          .containsExactly(new Command("first"), new Command("second"));
      assertThat(tester.getHistory(CHILD))
          .extracting(StreamRecord::getKind)
          .contains(RecordKind.CANCELLED);
    }
  }
}
