package io.pinlog.importer.connector.changelog;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.source.RowChange;
import io.pinlog.importer.source.RowSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells a repeated change from a redelivery among the consecutive events of one position group,
 * such as a compressed MySQL transaction. A change can recur only after its row has returned to the
 * state before it. Otherwise the connector has restarted, and delivers the group's changes again in
 * order. {@link TransactionChanges} applies the same rule to a transaction across a failover.
 */
final class RepeatedChanges {
  /** A connector needs longer than this to reconnect and to recover its schema history. */
  private static final long MIN_RESTART_MICROS = 100_000;

  /** One row, from its first change in the group to its deletion. */
  private static final class Row {
    boolean deleted;
  }

  /** The changes with one request ID. */
  private static final class Occurrences {
    final int firstIndex;
    int count;
    Row lastRow = new Row();

    Occurrences(int firstIndex) {
      this.firstIndex = firstIndex;
    }
  }

  /**
   * @param previousIndex the last earlier delivery of this change with all rows in the same state;
   *     -1 if there is none. The deliveries from there up to this one cancel out.
   */
  private record Delivery(Occurrences change, int occurrence, int previousIndex) {}

  /**
   * The lines since a possible restart equal the deliveries below {@code nextIndex}. If they reach
   * {@code endIndex}, they fit a redelivery.
   */
  private record PossibleRedelivery(int nextIndex, int endIndex) {}

  private final String ambiguityMessage;
  private final List<Delivery> deliveries = new ArrayList<>();
  private final Map<Long, Occurrences> occurrencesByRequestId = new HashMap<>();
  private final Map<Long, Row> rowsByImage = new HashMap<>();
  private final Map<Long, Integer> lastIndexesByStateAndChange = new HashMap<>();

  /** The sum of the hashes of the added row images, less those of the removed ones. */
  private long stateHash;

  /**
   * The index in {@link #deliveries} of the next line. It is below the size during a redelivery.
   */
  private int nextIndex;

  /** The current redelivery has dropped a line that could also be a repeated change. */
  private boolean droppedPossibleRepeat;

  /** The last line was taken for a repeated change, although it may belong to a redelivery. */
  private boolean lastLineRepeated;

  private long lastProcessingTimeMicros;

  /** The first delivery since the connector's clock last changed. */
  private int clockChangeIndex;

  private List<PossibleRedelivery> possibleRedeliveries = List.of();

  private RepeatedChanges(String ambiguityMessage) {
    this.ambiguityMessage = ambiguityMessage;
  }

  static RepeatedChanges createForPosition() {
    return new RepeatedChanges(
        "the preceding lines share a log position and some of them recur, so repeated changes cannot be told from redeliveries; remove the lines that were delivered twice or, if none was, give each line a distinct source.row, and run pinlog import resync if the import has started");
  }

  static RepeatedChanges createForTransaction() {
    return new RepeatedChanges(
        "the preceding lines share a GTID and some of them recur at other positions, so repeated changes cannot be told from redeliveries after a failover; remove the lines that were delivered twice or, if none was, remove source.gtid from the transaction's lines, and run pinlog import resync if the import has started");
  }

  /** Returns whether the connector may have restarted while its clock moved by this amount. */
  static boolean allowsRestart(long elapsedMicros) {
    return elapsedMicros < 0 || elapsedMicros >= MIN_RESTART_MICROS;
  }

  /** Returns the number of earlier changes in the group that are equal to {@code event}. */
  int countEarlierOccurrences(LogEvent.Change event) {
    long elapsedMicros = event.processingTimeMicros() - lastProcessingTimeMicros;
    lastProcessingTimeMicros = event.processingTimeMicros();
    if (elapsedMicros != 0) {
      clockChangeIndex = nextIndex;
    }
    return countOccurrences(
        event.change(),
        event.formatPositionId(),
        /* mayStartRedelivery= */ true,
        allowsRestart(elapsedMicros) ? 0 : clockChangeIndex);
  }

  /** Like {@link #countEarlierOccurrences}, for a line whose position has not occurred yet. */
  int countInTransaction(LogEvent.Change event, boolean mayFollowFailover) {
    return countOccurrences(
        event.change(),
        event.requestId(),
        mayFollowFailover || nextIndex < deliveries.size(),
        mayFollowFailover ? 0 : deliveries.size());
  }

  /**
   * @param minIndex the first delivery at which a redelivery of cancelling changes may start
   */
  private int countOccurrences(
      RowChange change, String changeId, boolean mayStartRedelivery, int minIndex) {
    long fingerprint = RowSet.computeFingerprint(changeId);
    Occurrences occurrences =
        occurrencesByRequestId.computeIfAbsent(
            fingerprint, _ -> new Occurrences(deliveries.size()));
    boolean canRecur =
        change.before() == null
            ? occurrences.lastRow.deleted
            : rowsByImage.containsKey(hashImage(change, change.before()));
    if (nextIndex < deliveries.size() && deliveries.get(nextIndex).change().equals(occurrences)) {
      droppedPossibleRepeat |= canRecur;
      return deliveries.get(nextIndex++).occurrence();
    }
    requireCompleteRedelivery();
    droppedPossibleRepeat = false;
    // The last line and this one would fit a redelivery that started elsewhere than was assumed.
    if ((canRecur ? nextIndex < deliveries.size() : lastLineRepeated)
        && hasFollowed(occurrences, deliveries.get(nextIndex - 1).change())) {
      throw createAmbiguityError();
    }
    if (mayStartRedelivery && occurrences.count > 0 && !canRecur) {
      lastLineRepeated = false;
      nextIndex = occurrences.firstIndex + 1;
      clockChangeIndex = Math.min(clockChangeIndex, occurrences.firstIndex);
      return 0;
    }
    lastLineRepeated =
        (mayStartRedelivery || lastLineRepeated) && occurrences.count > 0 && canRecur;
    Delivery delivery =
        new Delivery(
            occurrences,
            occurrences.count,
            Objects.requireNonNullElse(
                lastIndexesByStateAndChange.put(stateHash + fingerprint, deliveries.size()), -1));
    requireNoCancellingRedelivery(delivery, minIndex);
    occurrences.lastRow = applyChange(change);
    deliveries.add(delivery);
    nextIndex = deliveries.size();
    return occurrences.count++;
  }

  /** A redelivery that ends early may have started at a later occurrence than was assumed. */
  void requireCompleteRedelivery() {
    if (nextIndex < deliveries.size() && droppedPossibleRepeat) {
      throw createAmbiguityError();
    }
  }

  /** Returns whether {@code change} has been delivered directly after {@code predecessor}. */
  private boolean hasFollowed(Occurrences change, Occurrences predecessor) {
    return IntStream.range(Math.max(1, change.firstIndex), deliveries.size())
        .anyMatch(
            index ->
                deliveries.get(index).change().equals(change)
                    && deliveries.get(index - 1).change().equals(predecessor));
  }

  /**
   * Changes that cancel out can recur, so only the connector's clock rules out their redelivery. It
   * jumps forward if the connector restarts. If its consumer does, the clock's values repeat. A log
   * without a clock has the value 0 throughout.
   */
  private void requireNoCancellingRedelivery(Delivery delivery, int minIndex) {
    if (delivery.previousIndex() < 0 && possibleRedeliveries.isEmpty()) {
      return;
    }
    possibleRedeliveries =
        Stream.concat(
                possibleRedeliveries.stream(),
                IntStream.iterate(
                        delivery.previousIndex(),
                        index -> index >= minIndex,
                        index -> deliveries.get(index).previousIndex())
                    .mapToObj(index -> new PossibleRedelivery(index, deliveries.size())))
            .filter(
                redelivery ->
                    deliveries.get(redelivery.nextIndex()).change().equals(delivery.change()))
            .map(
                redelivery ->
                    new PossibleRedelivery(redelivery.nextIndex() + 1, redelivery.endIndex()))
            .toList();
    if (possibleRedeliveries.stream()
        .anyMatch(redelivery -> redelivery.nextIndex() == redelivery.endIndex())) {
      throw createAmbiguityError();
    }
  }

  private Row applyChange(RowChange change) {
    Row row = new Row();
    if (change.before() != null) {
      long hash = hashImage(change, change.before());
      stateHash -= hash;
      row = Objects.requireNonNullElse(rowsByImage.remove(hash), row);
    }
    if (change.after() == null) {
      row.deleted = true;
    } else {
      long hash = hashImage(change, change.after());
      stateHash += hash;
      rowsByImage.put(hash, row);
    }
    return row;
  }

  private static long hashImage(RowChange change, RowChange.Image image) {
    return RowSet.computeFingerprint(change.table() + image.json().toStringUtf8());
  }

  private PinlogException createAmbiguityError() {
    return new PinlogException(ErrorCode.IMPORT_GAP, ambiguityMessage);
  }
}
