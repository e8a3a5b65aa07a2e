package io.pinlog.testkit;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Release;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Measures the engine alone: verified replay per CPU second, and memory per loaded release. */
final class EngineBenchmark {
  private static final int RECORD_COUNT = 200_000;
  private static final int HISTORY_LENGTH = 8_000;
  private static final int PAGE_SIZE = 1_000;
  private static final int EVENT_BYTES = 512;
  private static final int RELEASE_COUNT = 1_040;

  private EngineBenchmark() {}

  /** Takes the directory of the example releases. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    WorkflowDefinition counter =
        Release.load(directory.resolve("counter-v1.jar")).getWorkflow("counter", 1);
    measureReplay("counter", counter, "Add", index -> "{'amount':" + index + ",");

    String fields =
        IntStream.range(0, 20)
            .mapToObj(field -> "long field" + field + ", ")
            .collect(Collectors.joining());
    String source =
        """
        import io.pinlog.sdk.*;
        import java.util.*;
        record Wide(FIELDS String note) {}
        record State(Map<Long, Long> values) {}
        @Workflow(type = "wide", version = 1, startsOn = Wide.class)
        class WideLogic implements Logic<State, Wide> {
          public State createInitialState() { return new State(Map.of()); }
          public State applyEvent(State state, Wide event, Context context) {
            state.values().put(event.field0(), event.field1());
            return state;
          }
        }
        """
            .replace("FIELDS", fields);
    WorkflowDefinition wide =
        Release.load(ReleaseCompiler.compileRelease(source)).getWorkflow("wide", 1);
    measureReplay(
        "21 fields, growing map",
        wide,
        "Wide",
        index ->
            IntStream.range(0, 20)
                .mapToObj(field -> "'field" + field + "':" + (index * 7919 + field) + ",")
                .collect(Collectors.joining("", "{", "")));
    measureReleases(Files.readAllBytes(directory.resolve("freight-v1.jar")));
  }

  private static void measureReplay(
      String label,
      WorkflowDefinition definition,
      String eventType,
      LongFunction<String> jsonPrefix)
      throws IOException {
    String streamId = definition.getStreamType() + "/1";
    List<byte[]> stored = new ArrayList<>();
    WorkflowInstance live = definition.createInstance(streamId);
    for (int index = 0; index < RECORD_COUNT; index++) {
      String prefix = jsonPrefix.apply(index) + "'note':'";
      String json =
          (prefix + "x".repeat(EVENT_BYTES - prefix.length() - 2) + "'}").replace('\'', '"');
      Payload payload =
          Payload.newBuilder()
              .setType(eventType)
              .setSchemaVersion(1)
              .setData(ByteString.copyFromUtf8(json))
              .build();
      if (index % HISTORY_LENGTH == 0) {
        live = definition.createInstance(streamId);
      }
      StepResult.Accepted step =
          live.executeInput(Inputs.createSignal("request-" + index, payload, index))
              .requireAccepted();
      live = step.instance();
      stored.add(step.record().toByteArray());
    }
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    List<Long> rates = new ArrayList<>();
    for (int round = 0; round < 8; round++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      WorkflowInstance replayed = WorkflowInstance.createEmpty(streamId);
      for (int start = 0; start < RECORD_COUNT; start += PAGE_SIZE) {
        List<StreamRecord> page = new ArrayList<>();
        for (byte[] bytes : stored.subList(start, start + PAGE_SIZE)) {
          page.add(StreamRecord.parseFrom(bytes));
        }
        replayed =
            (start % HISTORY_LENGTH == 0 ? WorkflowInstance.createEmpty(streamId) : replayed)
                .replayRecords(page, pin -> definition);
      }
      rates.add(RECORD_COUNT * 1_000_000_000L / (threads.getCurrentThreadCpuTime() - startNanos));
      if (!replayed.createSnapshot().equals(live.createSnapshot())) {
        throw new IllegalStateException("The replayed state differs from the live one");
      }
    }
    System.out.println(label + ": events per CPU second by round " + rates);
  }

  private static void measureReleases(byte[] jar) {
    Payload filed =
        Payload.newBuilder()
            .setType("Filed")
            .setSchemaVersion(1)
            .setData(
                ByteString.copyFromUtf8(
                    "{\"shipmentId\":\"1\",\"claimant\":\"a\",\"amountCents\":1}"))
            .build();
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    List<WorkflowInstance> instances = new ArrayList<>();
    for (int index = 0; index < RELEASE_COUNT; index++) {
      WorkflowInstance empty = Release.load(jar).getWorkflow("claim", 1).createInstance("claim/1");
      instances.add(
          empty.executeInput(Inputs.createSignal("1", filed, 0)).requireAccepted().instance());
    }
    memory.gc();
    System.out.printf(
        "%d releases: %d MiB heap, %d MiB non-heap%n",
        instances.size(),
        memory.getHeapMemoryUsage().getUsed() >> 20,
        memory.getNonHeapMemoryUsage().getUsed() >> 20);
  }
}
