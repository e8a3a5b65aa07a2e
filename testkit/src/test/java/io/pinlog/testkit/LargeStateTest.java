package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Release;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Logic cannot tell that consecutive states share their large collections. */
class LargeStateTest {
  private static final int STEP_COUNT = 1500;
  private static final int OPERATION_COUNT = 34;

  private static final Release RELEASE =
      Release.load(
          ReleaseCompiler.compileRelease(
              """
              import io.pinlog.sdk.*;
              import java.util.*;
              record Change(List<Integer> operations, int number, boolean fails) {}
              record Observed(String text) {}
              record Line(String name, List<Integer> tags) {}
              record Frozen(List<String> names, List<Line> lines) {
                Frozen { names = List.copyOf(names); lines = Collections.unmodifiableList(lines); }
              }
              sealed interface Phase {}
              record Open(List<Long> amounts) implements Phase {}
              class Counter { long count; byte[] bytes = new byte[2]; }
              class State {
                List<String> names = new ArrayList<>();
                List<String> otherNames = List.of();
                List<Line> lines = new ArrayList<>();
                Map<String, Long> totals = new HashMap<>();
                Map<Integer, List<String>> groups = new HashMap<>();
                Map<Integer, Counter> counters = new HashMap<>();
                Set<Integer> ids = new HashSet<>();
                Optional<List<String>> notes = Optional.of(List.of());
                Phase phase = new Open(List.of());
                Frozen frozen = new Frozen(List.of(), List.of());
              }
              @Workflow(type = "large", version = 1, startsOn = Change.class)
              class LargeLogic implements Logic<State, Change> {
                public State createInitialState() { return new State(); }
                public State applyEvent(State state, Change change, Context context) {
                  for (int operation : change.operations()) {
                    Object result;
                    try {
                      result = applyOperation(state, operation, change.number());
                    } catch (IndexOutOfBoundsException | NoSuchElementException | ConcurrentModificationException e) {
                      result = e.toString();
                    }
                    context.emitEvent(new Observed(String.valueOf(result)));
                  }
                  if (change.fails()) {
                    throw new IllegalStateException("after its changes");
                  }
                  return state;
                }
                static Object applyOperation(State state, int operation, int number) {
                  String name = "n\\u00e9\\"" + number % 200;
                  int nameIndex = number % (state.names.size() + 1);
                  int lineIndex = number % (state.lines.size() + 1);
                  switch (operation) {
                    case 0, 1, 2: return state.names.add(name);
                    case 3: return state.names.set(nameIndex, name);
                    case 4: state.names.add(nameIndex, null); return state.names.size();
                    case 5: return state.names.remove(nameIndex);
                    case 6: state.otherNames = state.names; return state.otherNames.add(name);
                    case 7: state.otherNames.add(name); return state.otherNames.hashCode();
                    case 8: {
                      List<String> copy = new ArrayList<>(state.names);
                      copy.set(nameIndex, name);
                      state.names = Collections.unmodifiableList(copy.subList(number % 2, copy.size()));
                      state.names = new ArrayList<>(state.names);
                      return ((ArrayList<String>) state.names).indexOf(name);
                    }
                    case 9: for (String other : state.names) { state.names.add(other); } return "";
                    case 10, 11, 12: return state.lines.add(new Line(name, new ArrayList<>(List.of(number))));
                    case 13: return state.lines.get(lineIndex).tags().addAll(Collections.nCopies(9, number));
                    case 14: return state.lines.add(state.lines.get(lineIndex)) && state.lines.get(state.lines.size() - 1).tags().add(1);
                    case 15: return state.lines.remove(lineIndex).tags().add(2);
                    case 16: state.lines.forEach(line -> line.tags().removeIf(tag -> tag % 7 == number % 7)); return "";
                    case 17, 18: return state.totals.merge(name, 1L, Long::sum);
                    case 19: return state.totals.remove(name) + " " + state.totals.get(name + 1);
                    case 20: return ((TreeMap<String, Long>) state.totals).headMap(name).size();
                    case 21: state.totals = new HashMap<>(state.totals); state.totals = new TreeMap<>(state.totals); return "";
                    case 22, 23: return state.groups.computeIfAbsent(number % 40, key -> new ArrayList<>()).add(name);
                    case 24: return state.groups.put(number % 40, state.otherNames);
                    case 25, 26: {
                      Counter counter = state.counters.computeIfAbsent(number % 60, key -> new Counter());
                      counter.bytes[0]++;
                      return ++counter.count;
                    }
                    case 27: return state.counters.put(number % 60, state.counters.getOrDefault(number % 7, new Counter())) == null;
                    case 28, 29: return state.ids.add(number % 300) + " " + state.ids.remove(number % 299);
                    case 30: return ((NavigableSet<Integer>) state.ids).ceiling(number % 300) + " " + state.totals;
                    case 31: return state.notes.get().add(name);
                    case 32: return ((Open) state.phase).amounts().add((long) number);
                    default:
                      state.frozen = new Frozen(state.notes.get(), state.lines);
                      return state.frozen.lines().toString().hashCode();
                  }
                }
              }
              """));

  private static final WorkflowDefinition LOGIC = RELEASE.getWorkflow("large", 1);

  /** The hashes are those of the engine of release 0.3.0, which copies every collection. */
  @ParameterizedTest
  @CsvSource({"1, 43e0dd9", "2, c50823d", "3, 3cdf6e4f"})
  void decidesAndEncodesAsIfEachStepHadACopy(long seed, String expectedHash) {
    Random random = new Random(seed);
    CRC32C checksum = new CRC32C();
    List<StreamRecord> records = new ArrayList<>();
    Map<WorkflowInstance, ByteString> snapshotsByInstance = new LinkedHashMap<>();
    WorkflowInstance instance =
        LOGIC.getVariant(EngineVersions.FIRST_VERSION).createInstance("large/a");
    for (int index = 0; index < STEP_COUNT; index++) {
      if (instance.executeInput(createInput(random)) instanceof StepResult.Accepted accepted) {
        instance = accepted.instance();
        records.add(accepted.record());
        checksum.update(instance.getDigest().toByteArray());
        checksum.update(
            ByteBuffer.allocate(Long.BYTES).putLong(instance.getMeasuredStateBytes()).array());
      }
      if (!records.isEmpty() && random.nextInt(10) == 0) {
        checksum.update(instance.getStateJson().toByteArray());
        snapshotsByInstance.put(instance, instance.createSnapshot().getState());
      }
      if (!records.isEmpty() && random.nextInt(100) == 0) {
        instance = RELEASE.restoreSnapshot(instance.createSnapshot());
      }
    }

    assertThat(Long.toHexString(checksum.getValue())).isEqualTo(expectedHash);
    snapshotsByInstance.forEach(
        (earlier, snapshot) -> assertThat(earlier.createSnapshot().getState()).isEqualTo(snapshot));
    // A replay continues from a shared state, and from one that it has built.
    WorkflowInstance middle =
        List.copyOf(snapshotsByInstance.keySet()).get(snapshotsByInstance.size() / 2);
    for (WorkflowInstance start : List.of(middle, WorkflowInstance.createEmpty("large/a"))) {
      List<StreamRecord> tail = records.subList((int) start.getNextPosition(), records.size());
      assertThat(start.replayRecords(tail, pin -> LOGIC).getStateJson())
          .isEqualTo(instance.getStateJson());
    }
  }

  /** This state has no collection whose semantics differ between the engine versions. */
  @Test
  void engineVersionsDecideAndEncodeAlike() {
    Random random = new Random(4);
    WorkflowInstance first =
        LOGIC.getVariant(EngineVersions.FIRST_VERSION).createInstance("large/a");
    WorkflowInstance second =
        LOGIC.getVariant(EngineVersions.SECOND_VERSION).createInstance("large/a");
    List<StreamRecord> records = new ArrayList<>();
    for (int index = 0; index < STEP_COUNT; index++) {
      StreamRecord input = createInput(random);
      if (first.executeInput(input) instanceof StepResult.Accepted expected) {
        StepResult.Accepted found = second.executeInput(input).requireAccepted();
        assertThat(found.record().getDecisionsList())
            .isEqualTo(expected.record().getDecisionsList());
        records.add(found.record());
        first = expected.instance();
        second = found.instance();
      }
    }

    assertThat(second.getStateJson()).isEqualTo(first.getStateJson());
    assertThat(
            WorkflowInstance.createEmpty("large/a")
                .replayRecords(records, pin -> LOGIC)
                .getStateJson())
        .isEqualTo(first.getStateJson());
  }

  @Test
  void replayAfterASnapshotCopiesNoUntouchedElements() {
    int lineCount = 5000;
    int recordCount = 200;
    StreamRecord addLines = createInput(Collections.nCopies(lineCount / 100, 10), 1, false);
    WorkflowInstance instance = LOGIC.createInstance("large/a");
    for (int index = 0; index < 100; index++) {
      instance = ((StepResult.Accepted) instance.executeInput(addLines)).instance();
    }
    WorkflowInstance restored = RELEASE.restoreSnapshot(instance.createSnapshot());
    List<StreamRecord> tail = new ArrayList<>();
    for (int index = 0; index < recordCount; index++) {
      var accepted =
          (StepResult.Accepted) instance.executeInput(createInput(List.of(17), 1, false));
      instance = accepted.instance();
      tail.add(accepted.record());
    }

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    WorkflowInstance replayed = restored.replayRecords(tail, pin -> LOGIC);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(replayed.getStateJson()).isEqualTo(instance.getStateJson());
    // The copy of a line allocates over 16 bytes.
    assertThat(allocatedBytes).isLessThan(16L * lineCount * recordCount);
  }

  private static StreamRecord createInput(Random random) {
    return createInput(
        random.ints(1 + random.nextInt(4), 0, OPERATION_COUNT).boxed().toList(),
        random.nextInt(1_000_000),
        random.nextInt(8) == 0);
  }

  private static StreamRecord createInput(List<Integer> operations, int number, boolean fails) {
    String json =
        "{\"operations\":%s,\"number\":%d,\"fails\":%b}".formatted(operations, number, fails);
    Payload payload =
        Payload.newBuilder()
            .setType("Change")
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8(json))
            .build();
    return Inputs.createSignal("request", payload, 1);
  }
}
