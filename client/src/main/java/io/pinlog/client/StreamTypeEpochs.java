package io.pinlog.client;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.Slots;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The epochs under which one owner appends to the streams of a type.
 *
 * @param epochsByFirstSlot each partition's epoch, by the partition's first slot
 */
public record StreamTypeEpochs(NavigableMap<Integer, Long> epochsByFirstSlot) {
  public StreamTypeEpochs {
    epochsByFirstSlot = Collections.unmodifiableNavigableMap(new TreeMap<>(epochsByFirstSlot));
  }

  public long getEpoch(String streamId) {
    return requireNonNull(epochsByFirstSlot.floorEntry(Slots.computeSlot(streamId))).getValue();
  }
}
