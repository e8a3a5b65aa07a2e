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
 * order.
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

  private record Delivery(Occurrences change, int occurrence) {}

  /**
   * The lines since a possible restart equal the deliveries below {@code nextIndex}. If they reach
   * {@code endIndex}, they fit a redelivery.
   */
  private record PossibleRedelivery(int nextIndex, int endIndex) {}

  private final List<Delivery> deliveries = new ArrayList<>();
  private final Map<Long, Occurrences> occurrencesByRequestId = new HashMap<>();
  private final Map<Long, Row> rowsByImage = new HashMap<>();

  /**
   * The index in {@link #deliveries} of the next line. It is below the size during a redelivery.
   */
  private int nextIndex;

  /** The current redelivery has dropped a line that could also be a repeated change. */
  private boolean droppedPossibleRepeat;

  private boolean lastLineRepeated;
  private long lastProcessingTimeMicros;
  private List<PossibleRedelivery> possibleRedeliveries = List.of();

  /** Returns the number of earlier changes in the group that are equal to {@code event}. */
  int countEarlierOccurrences(LogEvent.Change event) {
    long elapsedMicros = event.processingTimeMicros() - lastProcessingTimeMicros;
    lastProcessingTimeMicros = event.processingTimeMicros();
    RowChange change = event.change();
    Occurrences occurrences =
        occurrencesByRequestId.computeIfAbsent(
            RowSet.computeFingerprint(event.requestId()), _ -> new Occurrences(deliveries.size()));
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
    if (occurrences.count > 0 && !canRecur) {
      if (lastLineRepeated) {
        requireRedeliveryStart(occurrences);
      }
      lastLineRepeated = false;
      nextIndex = occurrences.firstIndex + 1;
      return 0;
    }
    lastLineRepeated = occurrences.count > 0;
    requireNoCancellingRedelivery(
        occurrences,
        lastLineRepeated && (elapsedMicros < 0 || elapsedMicros >= MIN_RESTART_MICROS));
    occurrences.lastRow = applyChange(change);
    deliveries.add(new Delivery(occurrences, occurrences.count));
    nextIndex = deliveries.size();
    return occurrences.count++;
  }

  /** A redelivery that ends early may have started at a later occurrence than was assumed. */
  void requireCompleteRedelivery() {
    if (nextIndex < deliveries.size() && droppedPossibleRepeat) {
      throw createAmbiguityError();
    }
  }

  /**
   * Throws if the previous line, which was taken for a repeated change, fits the redelivery too.
   */
  private void requireRedeliveryStart(Occurrences first) {
    if (first.firstIndex > 0
        && deliveries.get(first.firstIndex - 1).change().equals(deliveries.getLast().change())) {
      throw createAmbiguityError();
    }
  }

  /**
   * Changes that cancel out can recur, so only the connector's clock shows their redelivery: it
   * jumps forward if the connector restarts, and backward if its consumer does.
   */
  private void requireNoCancellingRedelivery(Occurrences change, boolean followsRestart) {
    if (!followsRestart && possibleRedeliveries.isEmpty()) {
      return;
    }
    int endIndex = deliveries.size();
    possibleRedeliveries =
        Stream.concat(
                possibleRedeliveries.stream(),
                IntStream.range(followsRestart ? change.firstIndex : endIndex, endIndex)
                    .mapToObj(index -> new PossibleRedelivery(index, endIndex)))
            .filter(redelivery -> deliveries.get(redelivery.nextIndex()).change().equals(change))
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
    Row row =
        Objects.requireNonNullElseGet(
            change.before() == null ? null : rowsByImage.remove(hashImage(change, change.before())),
            Row::new);
    if (change.after() == null) {
      row.deleted = true;
    } else {
      rowsByImage.put(hashImage(change, change.after()), row);
    }
    return row;
  }

  private static long hashImage(RowChange change, RowChange.Image image) {
    return RowSet.computeFingerprint(change.table() + image.json().toStringUtf8());
  }

  private static PinlogException createAmbiguityError() {
    return new PinlogException(
        ErrorCode.IMPORT_GAP,
        "the preceding lines share a log position and were partly delivered twice, so repeated changes cannot be told from redeliveries; remove the lines that the connector's restart delivered again, and run pinlog import resync");
  }
}
