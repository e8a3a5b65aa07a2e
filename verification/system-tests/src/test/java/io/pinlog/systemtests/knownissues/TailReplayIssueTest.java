package io.pinlog.systemtests.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Release;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.testkit.ReleaseCompiler;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Live steps share a list again after one has iterated over it, but a replay does not. */
class TailReplayIssueTest {
  private static final int ITEM_COUNT = 5000;
  private static final int RECORD_COUNT = 500;
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.*;
      record Change(int addedCount, boolean iterates) {}
      record Item(List<String> tags) {}
      class Order { long count; List<Item> items = new ArrayList<>(); }
      @Workflow(type = "order", version = 1, startsOn = Change.class)
      class OrderLogic implements Logic<Order, Change> {
        public Order createInitialState() { return new Order(); }
        public Order applyEvent(Order order, Change change, Context context) {
          for (int index = 0; index < change.addedCount(); index++) order.items.add(new Item(List.of("gift")));
          if (change.iterates()) for (Item item : order.items) order.count += item.tags().size();
          order.count++;
          return order;
        }
      }
      """;

  @Test
  @KnownIssue(symptom = "bytes allocated by the replay")
  void replayCopiesNoUntouchedItemsAfterAnIteration() {
    Release release = Release.load(ReleaseCompiler.compileRelease(SOURCE));
    WorkflowDefinition logic = release.getWorkflow("order", 1);
    WorkflowInstance instance =
        executeChange(logic.createInstance("order/1"), ITEM_COUNT, false).instance();
    WorkflowInstance restored = release.restoreSnapshot(instance.createSnapshot());
    List<StreamRecord> tail = new ArrayList<>();
    for (int index = 0; index < RECORD_COUNT; index++) {
      StepResult.Accepted accepted = executeChange(instance, 0, index == 0);
      instance = accepted.instance();
      tail.add(accepted.record());
    }

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    WorkflowInstance replayed = restored.replayRecords(tail, pin -> logic);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(replayed.getStateJson()).isEqualTo(instance.getStateJson());
    // The copy of an item allocates over 16 bytes.
    assertThat(allocatedBytes)
        .as("bytes allocated by the replay")
        .isLessThan(16L * ITEM_COUNT * RECORD_COUNT);
  }

  private static StepResult.Accepted executeChange(
      WorkflowInstance instance, int addedCount, boolean iterates) {
    String json = "{\"addedCount\":%d,\"iterates\":%b}".formatted(addedCount, iterates);
    Payload payload =
        Payload.newBuilder()
            .setType("Change")
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8(json))
            .build();
    return (StepResult.Accepted) instance.executeInput(Inputs.createSignal("request", payload, 1));
  }
}
