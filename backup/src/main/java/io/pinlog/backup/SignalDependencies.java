package io.pinlog.backup;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.pinlog.api.SignalEvents;
import io.pinlog.api.v1.SignalEvent;
import io.pinlog.api.v1.StreamChange;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds a cut, one log index for each partition, that is consistent for signals between workflows.
 * Such a signal has three stages, each of which depends on the one before: the sender's decision,
 * the receiver's step or refusal, and the sender's confirmation.
 */
final class SignalDependencies {
  /** Tells at which log indexes a partition can be cut. */
  interface CutPoints {
    long findIndexBelow(int groupId, long logIndex);
  }

  private record Location(int groupId, long logIndex) {
    boolean isIncluded(Map<Integer, Long> cut) {
      return logIndex <= cut.getOrDefault(groupId, 0L);
    }
  }

  private final CutPoints cutPoints;

  // Keyed by the request ID with which the signal is delivered. A refusal can precede a delivery.
  private final ListMultimap<String, Location> decisions = ArrayListMultimap.create();
  private final ListMultimap<String, Location> deliveries = ArrayListMultimap.create();
  private final ListMultimap<String, Location> confirmations = ArrayListMultimap.create();

  /** Cuts at any log index. */
  SignalDependencies() {
    this((_, logIndex) -> logIndex - 1);
  }

  SignalDependencies(CutPoints cutPoints) {
    this.cutPoints = cutPoints;
  }

  void addChange(int groupId, StreamChange change) {
    SignalEvents.listEvents(change).forEach(event -> addEvent(groupId, event));
  }

  synchronized void addEvent(int groupId, SignalEvent event) {
    ListMultimap<String, Location> locations =
        switch (event.getStage()) {
          case DECIDED -> decisions;
          case DELIVERED -> deliveries;
          case CONFIRMED -> confirmations;
          case UNRECOGNIZED ->
              throw new IllegalArgumentException("Unknown signal stage " + event.getStageValue());
        };
    locations.put(event.getRequestId(), new Location(groupId, event.getLogIndex()));
  }

  /**
   * Returns the highest consistent cut that does not exceed {@code maximum}, by group ID. A
   * dependency that was not added counts as included.
   */
  synchronized Map<Integer, Long> findConsistentCut(Map<Integer, Long> maximum) {
    Map<Integer, Long> cut = new HashMap<>(maximum);
    Map<Integer, Long> previous;
    do {
      previous = Map.copyOf(cut);
      excludeDependents(cut, deliveries, decisions);
      excludeDependents(cut, confirmations, deliveries);
    } while (!cut.equals(previous));
    return cut;
  }

  private void excludeDependents(
      Map<Integer, Long> cut,
      ListMultimap<String, Location> dependents,
      ListMultimap<String, Location> dependencies) {
    dependencies.forEach(
        (requestId, dependency) -> {
          for (Location dependent : dependents.get(requestId)) {
            if (dependent.isIncluded(cut) && !dependency.isIncluded(cut)) {
              cut.put(
                  dependent.groupId(),
                  cutPoints.findIndexBelow(dependent.groupId(), dependent.logIndex()));
            }
          }
        });
  }
}
