package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicWatchdog;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the worker knows about one stream. It holds committed data only, so it can be behind the
 * store but never wrong. Only the thread that runs the stream's operations modifies it.
 */
final class CachedStream {
  private static final int BASE_WEIGHT = 640;
  private static final int STATE_BASE_WEIGHT = 512;
  private static final int HEAP_BYTES_PER_JSON_BYTE = 3;
  private static final long MIN_MEASUREMENT_COST = 4 << 10;

  final int slot;

  private volatile StreamHead head;
  // One state per release, each at the head. Other threads read only the releases.
  private volatile List<HydratedState> states = List.of();

  /** The part of the stream's epoch that does not come from its slot range. */
  long minimumEpoch;

  /** The epoch in which the store last confirmed the head; nobody else appends in that epoch. */
  long confirmedEpoch;

  /** The partition's Raft term in which the store last confirmed the head. */
  long confirmedTerm;

  /** The head must be read again before it is used. */
  boolean invalidated = true;

  /** The deployment generation during which states of releases being prepared are kept. */
  long warmGeneration;

  /** The weight that the cache has for this entry; 0 if it is not in the cache. */
  int cachedWeight;

  private long stateBytes;
  private long unmeasuredCost;

  CachedStream(String streamId) {
    slot = Slots.computeSlot(streamId);
    head = StreamHead.newBuilder().setStreamId(streamId).build();
  }

  StreamHead getHead() {
    return head;
  }

  /** Replaces the head with the stored one, and drops the states if the history differs. */
  void replaceHead(StreamHead stored) {
    if (stored.getNextPosition() != head.getNextPosition()
        || !stored.getDigest().equals(head.getDigest())) {
      states = List.of();
    }
    head = stored;
  }

  /** Advances the head past committed records. The caller advances or drops every state. */
  void advanceHead(List<StreamRecord> records) {
    StreamHead.Builder next =
        head.toBuilder()
            .clearParking()
            .setNextPosition(head.getNextPosition() + records.size())
            .setDigest(records.getLast().getDigest());
    for (StreamRecord record : records) {
      next.setStatus(Tasks.deriveStatus(next.getStatus(), record));
      if (record.hasPin()) {
        next.setPin(record.getPin()).setMigrated(record.getKind() == RecordKind.MIGRATED);
      }
    }
    head = next.build();
    unmeasuredCost += HydratedState.computeCost(records);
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

  void setStates(List<HydratedState> current) {
    states = List.copyOf(current);
  }

  void addState(HydratedState state) {
    states = Stream.concat(states.stream(), Stream.of(state)).toList();
    stateBytes = Math.max(stateBytes, state.getSnapshotBytes());
    unmeasuredCost += state.getReplayCost();
  }

  void removeState(ByteString release) {
    states = states.stream().filter(state -> !state.getRelease().equals(release)).toList();
  }

  /** Estimates the heap use. The state is measured when its input could have doubled its size. */
  int estimateWeight(LogicWatchdog watchdog) {
    if (!states.isEmpty() && unmeasuredCost >= Math.max(MIN_MEASUREMENT_COST, stateBytes)) {
      HydratedState state = states.getFirst();
      try {
        stateBytes =
            Math.max(
                state.getSnapshotBytes(),
                watchdog.runLogic(state.getInstance()::getStateJson).size());
      } catch (PinlogException e) {
        stateBytes += unmeasuredCost;
      }
      unmeasuredCost = 0;
    }
    long stateWeight = STATE_BASE_WEIGHT + HEAP_BYTES_PER_JSON_BYTE * stateBytes;
    return Math.clamp(
        states.size() * stateWeight + BASE_WEIGHT + head.getStreamId().length(),
        1,
        Integer.MAX_VALUE);
  }
}
