package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.HeadSnapshots;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.HydratedState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the worker knows about one stream. It holds committed data only, so it can be behind the
 * store but never wrong. Only the thread that runs the stream's operations modifies it.
 */
final class CachedStream {
  private static final int BASE_WEIGHT = 400;
  private static final int STATE_BASE_WEIGHT = 400;
  private static final long TASK_WEIGHT = 400;
  private static final int HEAP_BYTES_PER_JSON_BYTE = 3;

  static final int TYPICAL_WEIGHT = BASE_WEIGHT + STATE_BASE_WEIGHT;

  final String streamId;
  final PackedStreams.Key key;

  private volatile StreamHead head;
  // One state per release, each at the head. Other threads read only the releases.
  private volatile List<HydratedState> states = List.of();

  /** {@link HeadSnapshots} of the small states, which are restored only when they are needed. */
  private volatile ByteString snapshots;

  /** The part of the stream's epoch that does not come from its slot range. */
  long minimumEpoch;

  /** The epoch in which the store last confirmed the head; nobody else appends in that epoch. */
  long confirmedEpoch;

  /** The partition's Raft term in which the store last confirmed the head. */
  volatile long confirmedTerm;

  /** The head must be read again before it is used. */
  boolean invalidated = true;

  /** The last batch of steps held a repeated request ID, so the next one probably does too. */
  boolean expectsRetries;

  /** This object's own append has closed the workflow, or followed its close. */
  private boolean closedByAppend;

  /** The weight that the cache has for this entry; 0 if it is not in the cache. */
  volatile int cachedWeight;

  /** Hints for eviction, which other threads access without synchronization. */
  int reuseCount;

  long lastUseNanos;

  /** The checks of {@link StoredStates} that have passed, all for one generation and segment. */
  private List<StoredStateCheck> storedStateChecks = List.of();

  private record StoredStateCheck(long generation, long pinPosition, ByteString release) {}

  CachedStream(PackedStreams.Key key, StreamHead head, ByteString snapshots) {
    this.key = key;
    this.streamId = key.streamId;
    this.head = head;
    this.snapshots = snapshots;
  }

  boolean hasStoredStateCheck(long generation, ByteString release) {
    return storedStateChecks.contains(
        new StoredStateCheck(generation, head.getPinPosition(), release));
  }

  void recordStoredStateCheck(long generation, ByteString release) {
    long pinPosition = head.getPinPosition();
    storedStateChecks =
        Stream.concat(
                storedStateChecks.stream()
                    .filter(
                        check ->
                            check.generation() == generation && check.pinPosition() == pinPosition),
                Stream.of(new StoredStateCheck(generation, pinPosition, release)))
            .toList();
  }

  StreamHead getHead() {
    return head;
  }

  /** Replaces the head with the stored one, and drops the states if the history differs. */
  void replaceHead(StreamHead stored) {
    if (stored.getNextPosition() != head.getNextPosition()
        || !stored.getDigest().equals(head.getDigest())) {
      states = List.of();
      snapshots = ByteString.EMPTY;
    }
    // The stored digest may be a slice that keeps a whole response in memory.
    head =
        stored.toBuilder()
            .setStreamId(streamId)
            .setDigest(ByteString.copyFrom(stored.getDigest().toByteArray()))
            .build();
  }

  /** Returns the head after {@code records}. */
  StreamHead computeNextHead(List<StreamRecord> records) {
    StreamHead.Builder next =
        head.toBuilder()
            .clearParking()
            .setNextPosition(head.getNextPosition() + records.size())
            .setDigest(records.getLast().getDigest());
    for (int index = 0; index < records.size(); index++) {
      StreamRecord record = records.get(index);
      next.setStatus(Tasks.deriveStatus(next.getStatus(), record));
      if (record.hasPin()) {
        next.setPin(record.getPin())
            .setPinPosition(head.getNextPosition() + index)
            .setMigrated(Tasks.replacesState(record.getKind()));
      }
    }
    return next.build();
  }

  /** Advances the head past committed records. After an error, no state differs from the head. */
  void advanceHead(
      StreamHead nextHead, ByteString nextSnapshots, Supplier<List<HydratedState>> nextStates) {
    List<HydratedState> current = List.of();
    try {
      head = nextHead;
      closedByAppend = nextHead.getStatus() != StreamStatus.STREAM_OPEN;
      snapshots = nextSnapshots;
      current = nextStates.get();
    } finally {
      // Most steps keep the list, which has already survived its garbage collections.
      if (!current.equals(states)) {
        states = current;
      }
    }
  }

  /**
   * Returns whether the last append has left a closed workflow without tasks. Most are never used
   * again, and their recent uses would make them displace the open ones.
   */
  boolean hasJustFinished() {
    return closedByAppend
        && states.stream().allMatch(state -> state.getInstance().getPendingTaskCount() == 0);
  }

  List<HydratedState> getStates() {
    return states;
  }

  @Nullable HydratedState findState(ByteString release) {
    for (HydratedState state : states) {
      if (state.getRelease().equals(release)) {
        return state;
      }
    }
    return null;
  }

  /** Returns false for an empty {@code release}, such as an absent shadow. */
  boolean lacksState(ByteString release) {
    return !release.isEmpty()
        && findState(release) == null
        && !HeadSnapshots.containsRelease(snapshots, release);
  }

  ByteString getSnapshots() {
    return snapshots;
  }

  @Nullable Snapshot findSnapshot(ByteString release) {
    return HeadSnapshots.findSnapshot(snapshots, head, release);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  void addSnapshot(Snapshot snapshot) {
    snapshots = snapshots.concat(HeadSnapshots.encodeEntry(snapshot));
  }

  /** Returns whether the head and the snapshots hold everything that this object knows. */
  boolean canPack() {
    for (HydratedState state : states) {
      if (!HeadSnapshots.containsRelease(snapshots, state.getRelease())) {
        return false;
      }
    }
    return !invalidated && !snapshots.isEmpty();
  }

  void addState(HydratedState state) {
    List<HydratedState> next = new ArrayList<>(states);
    next.add(state);
    states = List.copyOf(next);
  }

  void removeState(ByteString release) {
    states = states.stream().filter(state -> !state.getRelease().equals(release)).toList();
  }

  /** Estimates the heap use in bytes. */
  int estimateWeight() {
    long weight = BASE_WEIGHT + 2L * streamId.length();
    for (HydratedState state : states) {
      weight += estimateWeight(state) + state.getInstance().getCachedViewBytes();
    }
    return Math.clamp(weight, 1, Integer.MAX_VALUE);
  }

  static long estimateWeight(HydratedState state) {
    return estimateWeight(state.getInstance(), state.getStateBytes());
  }

  static long estimateWeight(WorkflowInstance instance, long stateBytes) {
    return STATE_BASE_WEIGHT
        + HEAP_BYTES_PER_JSON_BYTE * stateBytes
        + TASK_WEIGHT * instance.getPendingTaskCount();
  }
}
