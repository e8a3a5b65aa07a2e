package io.pinlog.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.link.LinkMessage;
import io.pinlog.api.link.LinkWriter;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.core.step.Leadership;
import io.pinlog.core.step.WorkerCall;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StepDriverFenceTest {
  private final TestStepHost host =
      new TestStepHost(_ -> new CompletableFuture<>(), _ -> new CompletableFuture<>(), _ -> {});
  private final List<String> events = new ArrayList<>();

  @Test
  void queuedCallIsNotExecutedInALaterTerm() {
    runOnDriver(
        () -> {
          admitDeletion();
          assignTerm(3);
        });

    assertThat(events).containsExactly("NOT_LEADER", "ended");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callOfAnUnresponsiveWorkerEndsWhenThatCannotExecuteIt(boolean isReplaced) {
    runOnDriver(
        () -> {
          admitDeletion();
          host.driver.flushBatch();
          host.driver.setWorkerAvailable(false);
        });
    assertThat(events).containsExactly("UNAVAILABLE");

    LinkWriter writer = new LinkWriter();
    writer.addMessage(LinkMessage.RESPONSE, 1, 0, Response.getDefaultInstance());
    byte[] batch = ByteString.copyFrom(writer.takeBatch()).toByteArray();
    runOnDriver(isReplaced ? host.driver::replaceWorker : () -> host.driver.receiveBatch(batch));

    assertThat(events).containsExactly("UNAVAILABLE", "ended");
  }

  private void admitDeletion() {
    assignTerm(1);
    Request.Builder request = Request.newBuilder().setSlot(0);
    request.getRetentionBuilder().getDeleteWorkflowBuilder().setStreamId("account/a");
    WorkerCall call = new WorkerCall(request.build(), host.getNanoTime(), _ -> {});
    call.bindToLeadership(
        new Leadership(1, 1, 0),
        response -> events.add(response.getFailure().getCode().name()),
        () -> events.add("ended"));
    host.driver.admitCalls(List.of(call));
  }

  private void assignTerm(long term) {
    host.driver.setAssignment(
        Assignment.newBuilder()
            .addGroups(LedGroup.newBuilder().setGroupId(1).setSlots(Slots.ALL).setTerm(term))
            .build());
  }

  private void runOnDriver(Runnable task) {
    CompletableFuture.runAsync(task, host::runOnDriver).join();
  }
}
