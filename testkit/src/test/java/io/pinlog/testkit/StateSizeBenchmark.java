package io.pinlog.testkit;

import com.google.protobuf.ByteString;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Release;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;

/**
 * Prints the CPU time of a step that adds one element to a state, by the state's shape and size.
 */
public final class StateSizeBenchmark {
  private static final int STEP_COUNT = 16;
  private static final long TRIAL_NANOS = 40_000_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private record Shape(String name, String type, String statement, String constructor) {}

  private static final String FLAT = "new Flat(id, add.location(), 1700000000000L, 1234)";
  private static final String NESTED = "new Nested(id, List.of(add.location()), 1700000000000L)";
  private static final List<Shape> SHAPES =
      List.of(
          new Shape("list", "List<Flat>", "items.add(" + FLAT + ")", ""),
          new Shape("nested list", "List<Nested>", "items.add(" + NESTED + ")", ""),
          new Shape("map", "Map<String, Flat>", "items.put(id, " + FLAT + ")", ""),
          new Shape("nested map", "Map<String, Nested>", "items.put(id, " + NESTED + ")", ""),
          new Shape("set", "Set<String>", "items.add(id + add.location().repeat(3))", ""),
          new Shape("nested set", "Set<Nested>", "items.add(" + NESTED + ")", ""),
          new Shape("keyed set", "Set<Keyed>", "items.add(new Keyed(id, add.location()))", ""),
          new Shape(
              "copied list",
              "List<Flat>",
              "items = new ArrayList<>(items); items.add(" + FLAT + ")",
              ""),
          new Shape(
              "List.copyOf",
              "List<Flat>",
              "items = new ArrayList<>(items); items.add(" + FLAT + ")",
              "State { items = List.copyOf(items); }"),
          new Shape(
              "iterated nested",
              "List<Nested>",
              "if (add.count() == 1) items.forEach(item -> {}); items.add(" + NESTED + ")",
              ""),
          new Shape(
              "iterated map",
              "Map<String, Flat>",
              "if (add.count() == 1) items.forEach((key, item) -> {}); items.put(id, " + FLAT + ")",
              ""));

  private StateSizeBenchmark() {}

  public static void main(String[] arguments) {
    List<Release> releases = SHAPES.stream().map(StateSizeBenchmark::loadRelease).toList();
    for (boolean isWarm : List.of(false, true)) {
      for (int index = 0; index < SHAPES.size(); index++) {
        for (int itemCount : List.of(10, 100, 10_000)) {
          for (int version = 1; version <= EngineVersions.LATEST_VERSION; version++) {
            String line =
                measureState(
                    releases.get(index).getWorkflow("growth", 1).getVariant(version), itemCount);
            if (isWarm) {
              System.out.printf("%-16s engine %d %s%n", SHAPES.get(index).name(), version, line);
            }
          }
        }
      }
    }
  }

  private static Release loadRelease(Shape shape) {
    return Release.load(
        ReleaseCompiler.compileRelease(
            """
            import io.pinlog.sdk.*;
            import java.util.*;
            record Add(int count, String location) {}
            record Flat(String id, String location, long timeMs, long amount) {}
            record Nested(String id, List<String> locations, long timeMs) {}
            record Keyed(String id, String location) {
              public boolean equals(Object other) { return other instanceof Keyed keyed && keyed.id.equals(id); }
              public int hashCode() { return id.hashCode(); }
            }
            record State(%1$s items) { %2$s }
            @Workflow(type = "growth", version = 1, startsOn = Add.class)
            class Growth implements Logic<State, Add> {
              public State createInitialState() { return new State(%3$s.of()); }
              public State applyEvent(State state, Add add, Context context) {
                %1$s items = state.items();
                for (int index = 0; index < add.count(); index++) {
                  String id = "scan-" + (100_000 + items.size());
                  %4$s;
                }
                return new State(items);
              }
            }
            """
                .formatted(
                    shape.type(),
                    shape.constructor(),
                    shape.type().substring(0, shape.type().indexOf('<')),
                    shape.statement())));
  }

  private static String measureState(WorkflowDefinition logic, int itemCount) {
    WorkflowInstance start =
        runSteps(logic.createInstance("growth/a"), createInput(itemCount), 1).get(0).instance();
    StreamRecord input = createInput(1);
    List<StreamRecord> records =
        runSteps(start, input, STEP_COUNT).stream().map(StepResult.Accepted::record).toList();
    return "%8d bytes: step %8.1f us, step and query %8.1f us, replay %8.1f us, snapshot %8.1f us"
        .formatted(
            start.getStateJson().size(),
            measureMicros(() -> runSteps(start, input, STEP_COUNT)) / STEP_COUNT,
            measureMicros(() -> runSteps(start, input, 1).get(0).instance().getStateJson()),
            measureMicros(() -> start.replayRecords(records, pin -> logic)) / STEP_COUNT,
            measureMicros(start::createSnapshot));
  }

  private static List<StepResult.Accepted> runSteps(
      WorkflowInstance start, StreamRecord input, int stepCount) {
    List<StepResult.Accepted> steps = new ArrayList<>();
    while (steps.size() < stepCount) {
      WorkflowInstance instance = steps.isEmpty() ? start : steps.get(steps.size() - 1).instance();
      steps.add((StepResult.Accepted) instance.executeInput(input));
    }
    return steps;
  }

  /** Returns the median of three trials. */
  private static double measureMicros(Supplier<?> operation) {
    return DoubleStream.generate(() -> runTrial(operation)).limit(3).sorted().toArray()[1];
  }

  private static double runTrial(Supplier<?> operation) {
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    long endNanos = System.nanoTime() + TRIAL_NANOS;
    int count = 0;
    do {
      var unused = operation.get();
      count++;
    } while (System.nanoTime() < endNanos);
    return (THREADS.getCurrentThreadCpuTime() - startCpuNanos) / 1e3 / count;
  }

  private static StreamRecord createInput(int count) {
    String json = "{\"count\":" + count + ",\"location\":\"Rotterdam Maasvlakte terminal 2\"}";
    Payload payload =
        Payload.newBuilder()
            .setType("Add")
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8(json))
            .build();
    return Inputs.createSignal("request", payload, 1);
  }
}
