package io.pinlog.simulator.workflow;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Parking;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.simulator.kernel.Violation;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The committed records of one stream, and the checks of what clients and workers saw of them. */
final class StreamModel implements Tasks.Listener {
  final String streamId;
  final List<StreamRecord> records = new ArrayList<>();
  final Map<String, Task> pendingTasks = new TreeMap<>();
  @Nullable Parking parking;

  private final SampleReleases releases;
  private final Map<String, Integer> positionsByRequestId = new HashMap<>();
  private final Map<String, Failure> finalRefusalsByRequestId = new HashMap<>();
  private final Map<String, Integer> initialCountsByRequestId = new HashMap<>();
  private final NavigableMap<Long, Integer> versionsByFirstPosition = new TreeMap<>();

  /** For each release, the instance after each number of records, from 0. */
  private final Map<ReleaseVariant, List<WorkflowInstance>> replays =
      new EnumMap<>(ReleaseVariant.class);

  StreamModel(String streamId, SampleReleases releases) {
    this.streamId = streamId;
    this.releases = releases;
  }

  void addRecord(StreamRecord record) {
    WorkflowInvariant.AT_MOST_ONCE.checkCondition(
        positionsByRequestId.putIfAbsent(record.getRequestId(), records.size()) == null,
        () -> streamId + " stores request ID " + record.getRequestId() + " twice");
    checkOneOutcome(record.getRequestId());
    if (record.hasPin()) {
      versionsByFirstPosition.put(record.getPosition(), record.getPin().getLogicVersion());
    }
    records.add(record);
    Tasks.deriveChanges(streamId, record, this);
  }

  /**
   * Returns the record count at the first call with {@code requestId}. Any attempt since then may
   * have decided the request.
   */
  int startRequest(String requestId) {
    return initialCountsByRequestId.computeIfAbsent(requestId, _ -> records.size());
  }

  /** Returns whether an earlier attempt got {@code refusal} too. */
  boolean addFinalRefusal(String requestId, Failure refusal) {
    Failure first = finalRefusalsByRequestId.putIfAbsent(requestId, refusal);
    WorkflowInvariant.ONE_OUTCOME_PER_REQUEST.checkCondition(
        first == null
            || (first.getCode() == refusal.getCode()
                && first.getReason().equals(refusal.getReason())),
        () -> "%s refused %s with %s, and with %s".formatted(streamId, requestId, first, refusal));
    checkOneOutcome(requestId);
    return first != null;
  }

  private void checkOneOutcome(String requestId) {
    Failure refusal = finalRefusalsByRequestId.get(requestId);
    WorkflowInvariant.ONE_OUTCOME_PER_REQUEST.checkCondition(
        refusal == null || !positionsByRequestId.containsKey(requestId),
        () -> "%s stores %s, and has refused it with %s".formatted(streamId, requestId, refusal));
  }

  /** Returns the logic version at or before {@code position}; 0 if there is no record. */
  int getLogicVersion(long position) {
    var segment = versionsByFirstPosition.floorEntry(position);
    return segment == null ? 0 : segment.getValue();
  }

  /** Checks that the release reproduces every segment that is pinned to its logic version. */
  void checkReplay(ByteString releaseId) {
    ReleaseVariant variant = ReleaseVariant.getById(releaseId);
    try {
      replayPrefix(variant, records.size());
    } catch (PinlogException e) {
      throw new Violation(WorkflowInvariant.HISTORY_REPLAYS, variant + ": " + e.getMessage(), e);
    }
  }

  /** Returns whether only a withdrawn release reproduces the segments of {@code version}. */
  boolean hasDiverged(VersionAssignment version) {
    return version.getWithdrawnReleasesList().stream().anyMatch(this::canReplay)
        && !canReplay(
            version.getShadowRelease().isEmpty()
                ? version.getRelease()
                : version.getShadowRelease());
  }

  boolean isOpenBefore(int position) {
    return records.subList(0, position).stream()
        .allMatch(
            record ->
                Tasks.deriveStatus(StreamStatus.STREAM_OPEN, record) == StreamStatus.STREAM_OPEN);
  }

  private boolean canReplay(ByteString releaseId) {
    try {
      replayPrefix(ReleaseVariant.getById(releaseId), records.size());
      return true;
    } catch (PinlogException e) {
      return false;
    }
  }

  void checkSnapshot(Snapshot snapshot, ByteString releaseId) {
    ReleaseVariant variant = ReleaseVariant.getById(releaseId);
    WorkflowInvariant.SNAPSHOT_RELEASE.checkCondition(
        findInstance(variant, snapshot.getPosition() + 1)
            .filter(instance -> instance.createSnapshot().equals(snapshot))
            .isPresent(),
        () -> "the replay of " + variant + " does not give " + snapshot);
  }

  void checkAcknowledgement(String requestId, SignalResponse response) {
    Integer position = positionsByRequestId.get(requestId);
    StreamRecord record = position == null ? null : records.get(position);
    WorkflowInvariant.NO_ACKNOWLEDGED_SIGNAL_LOST.checkCondition(
        record != null
            && response.getPosition() == record.getPosition()
            && response.getEpoch() == record.getEpoch()
            && response.getDigest().equals(record.getDigest())
            && response.getLogicVersion() == getLogicVersion(record.getPosition()),
        () ->
            "%s acknowledged %s with %s, but stores %s"
                .formatted(streamId, requestId, response, record));
  }

  /** Checks a query that was invoked when the stream had {@code initialCount} records. */
  void checkQuery(int initialCount, GetWorkflowResponse response) {
    StreamHead head = response.getHead();
    boolean mayOmitState = head.hasParking() || head.getStatus() != StreamStatus.STREAM_OPEN;
    WorkflowInvariant.LINEARIZABLE_QUERY.checkCondition(
        head.getNextPosition() >= initialCount
            && listInstances(head.getNextPosition())
                .anyMatch(
                    instance ->
                        instance.getDigest().equals(head.getDigest())
                            && instance.getStatus() == head.getStatus()
                            && instance.getPin().equals(head.getPin())
                            && (response.getState().isEmpty()
                                ? mayOmitState
                                : instance.getStateJson().equals(response.getState()))),
        () ->
            "expected a state after %d to %d records, found %s"
                .formatted(initialCount, records.size(), response));
  }

  /** Checks the rejection of a signal that was invoked after {@code initialCount} records. */
  void checkRejection(int initialCount, SignalRequest signal, Failure rejection) {
    StreamRecord input = Inputs.createSignal(signal.getRequestId(), signal.getPayload(), 0);
    // Once the request ID is stored, a retry must get the original response.
    int maxCount = positionsByRequestId.getOrDefault(signal.getRequestId(), records.size());
    WorkflowInvariant.LINEARIZABLE_QUERY.checkCondition(
        IntStream.rangeClosed(initialCount, maxCount)
            .boxed()
            .flatMap(this::listInstances)
            .anyMatch(
                instance ->
                    instance.executeInput(input) instanceof StepResult.Refused(Failure failure)
                        && failure.getReason().equals(rejection.getReason())),
        () ->
            "no state after %d to %d records gives %s for %s"
                .formatted(initialCount, maxCount, rejection, signal));
  }

  @Override
  public void putTask(Task task) {
    pendingTasks.put(task.getTaskId(), task);
  }

  @Override
  public void deleteTask(String taskId) {
    pendingTasks.remove(taskId);
  }

  @Override
  public void deleteTasks(TaskKind kind) {
    pendingTasks.keySet().removeIf(taskId -> taskId.startsWith(kind.getIdPrefix()));
  }

  private Stream<WorkflowInstance> listInstances(long recordCount) {
    return Stream.of(ReleaseVariant.values())
        .flatMap(variant -> findInstance(variant, recordCount).stream());
  }

  /** The result is empty if the release cannot serve that prefix of the history. */
  private Optional<WorkflowInstance> findInstance(ReleaseVariant variant, long recordCount) {
    if (recordCount > records.size() || variant.logicVersion != getLogicVersion(recordCount - 1)) {
      return Optional.empty();
    }
    try {
      return Optional.of(replayPrefix(variant, (int) recordCount));
    } catch (PinlogException e) {
      return Optional.empty();
    }
  }

  private WorkflowInstance replayPrefix(ReleaseVariant variant, int recordCount) {
    List<WorkflowInstance> instances =
        replays.computeIfAbsent(
            variant, _ -> new ArrayList<>(List.of(WorkflowInstance.createEmpty(streamId))));
    WorkflowDefinition definition =
        releases
            .getRelease(variant.releaseId)
            .getWorkflow(ReleaseVariant.APPLICATION, variant.logicVersion);
    while (instances.size() <= recordCount) {
      instances.add(
          instances
              .getLast()
              .replayRecords(
                  List.of(records.get(instances.size() - 1)),
                  pin -> pin.getLogicVersion() == variant.logicVersion ? definition : null));
    }
    return instances.get(recordCount);
  }
}
