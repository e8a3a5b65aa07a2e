package io.pinlog.worker.standby;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.logic.HydratedState;
import java.time.Duration;
import java.util.List;

/**
 * The states that standbys have computed, until a step takes them. Each is a committed prefix of
 * its history, and is not modified while it is here. Thread-safe.
 */
public final class StandbyStates {
  static final Duration RETENTION = Duration.ofMinutes(1);

  private static final int BASE_WEIGHT = 800;
  private static final int HEAP_BYTES_PER_JSON_BYTE = 3;

  private final Cache<String, List<HydratedState>> statesByStreamId;

  public StandbyStates(WorkerEnvironment environment, long maxBytes) {
    statesByStreamId =
        Caffeine.newBuilder()
            .expireAfterWrite(RETENTION)
            .ticker(environment::getNanoTime)
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .weigher((String _, List<HydratedState> states) -> estimateWeight(states))
            .build();
  }

  /** Removes a stream's states, and returns copies that the caller may advance. */
  public List<HydratedState> takeStates(String streamId) {
    List<HydratedState> states =
        statesByStreamId.estimatedSize() > 0 ? statesByStreamId.asMap().remove(streamId) : null;
    return states == null ? List.of() : states.stream().map(HydratedState::copyState).toList();
  }

  List<HydratedState> listStates(String streamId) {
    return statesByStreamId.asMap().getOrDefault(streamId, List.of());
  }

  void putStates(String streamId, List<HydratedState> states) {
    statesByStreamId.put(streamId, states);
  }

  void removeExpiredStates() {
    statesByStreamId.cleanUp();
  }

  private static int estimateWeight(List<HydratedState> states) {
    long weight = BASE_WEIGHT;
    for (HydratedState state : states) {
      weight += HEAP_BYTES_PER_JSON_BYTE * state.getStateBytes();
    }
    return Math.clamp(weight, 1, Integer.MAX_VALUE);
  }
}
