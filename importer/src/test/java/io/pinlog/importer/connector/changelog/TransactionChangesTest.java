package io.pinlog.importer.connector.changelog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.LoggedTable;
import io.pinlog.importer.source.RowChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Enumerates the short transactions on two rows. A change is its row's key, the value before and
 * the value after; "-" is no row.
 */
class TransactionChangesTest {
  private static final int MAX_CHANGE_COUNT = 5;

  @Test
  void failoverStoresNoChangeTwice() {
    visitTransactions(
        transaction -> {
          for (int endIndex = 1; endIndex <= transaction.size(); endIndex++) {
            for (int resumeIndex = 0; resumeIndex < endIndex; resumeIndex++) {
              checkFailover(transaction, endIndex, resumeIndex);
            }
          }
        });
  }

  @Test
  void transactionOfOneServerIsNeverAmbiguous() {
    visitTransactions(
        transaction ->
            assertThat(identifyChanges(createEvents(transaction, "primary")))
                .isEqualTo(numberChanges(transaction)));
  }

  private static void checkFailover(List<String> transaction, int endIndex, int resumeIndex) {
    List<LogEvent.Change> events = createEvents(transaction.subList(0, endIndex), "primary");
    events.addAll(createEvents(transaction.subList(resumeIndex, transaction.size()), "replica"));
    List<String> stored;
    try {
      stored = identifyChanges(events);
    } catch (PinlogException e) {
      assertThat(e).hasMessageContaining("cannot be told from redeliveries");
      return;
    }
    if (!stored.equals(numberChanges(transaction))) {
      // The same lines may be the redelivery of a shorter transaction, which is then stored.
      assertThat(stored)
          .as("%s up to index %d, and again from index %d", transaction, endIndex, resumeIndex)
          .isSubsetOf(numberChanges(transaction));
      assertThat(resumeIndex).as("%s up to index %d", transaction, endIndex).isPositive();
    }
  }

  /** Returns each distinct pair of a change and its occurrence, as the cluster stores them. */
  private static List<String> identifyChanges(List<LogEvent.Change> events) {
    TransactionChanges changes =
        new TransactionChanges(
            (endOffset, visitor) -> events.subList(0, (int) endOffset).forEach(visitor));
    Set<String> stored = new LinkedHashSet<>();
    for (int index = 0; index < events.size(); index++) {
      LogEvent.Change event = events.get(index);
      stored.add(event.requestId() + "#" + changes.countEarlierOccurrences(index, event, 0));
    }
    changes.requireCompleteRedelivery();
    return List.copyOf(stored);
  }

  private static List<String> numberChanges(List<String> transaction) {
    Map<String, Integer> counts = new HashMap<>();
    return transaction.stream()
        .map(change -> change + "#" + (counts.merge(change, 1, Integer::sum) - 1))
        .toList();
  }

  private static void visitTransactions(Consumer<List<String>> visitor) {
    extendTransaction(new ArrayList<>(), new char[] {'a', '-'}, visitor);
  }

  private static void extendTransaction(
      List<String> transaction, char[] values, Consumer<List<String>> visitor) {
    visitor.accept(transaction);
    for (int key = 0; key < values.length && transaction.size() < MAX_CHANGE_COUNT; key++) {
      char before = values[key];
      for (char after : new char[] {'a', 'b', '-'}) {
        if (after != before) {
          values[key] = after;
          transaction.add(Integer.toString(key) + before + after);
          extendTransaction(transaction, values, visitor);
          transaction.removeLast();
        }
      }
      values[key] = before;
    }
  }

  private static List<LogEvent.Change> createEvents(List<String> changes, String file) {
    List<LogEvent.Change> events = new ArrayList<>();
    for (String change : changes) {
      RowChange.Image before = createImage(change, 1);
      RowChange.Image after = createImage(change, 2);
      RowChange.Operation operation =
          before == null
              ? RowChange.Operation.INSERT
              : after == null ? RowChange.Operation.DELETE : RowChange.Operation.UPDATE;
      events.add(
          new LogEvent.Change(
              new RowChange("claims", operation, before, after),
              List.of(),
              LoggedTable.getDefaultInstance(),
              /* transactionId= */ 1,
              "0-1-1",
              /* timeMs= */ 0,
              /* processingTimeMicros= */ 0,
              change,
              /* positionGroup= */ "",
              "0-1-1",
              new LogEvent.BinlogPosition(file, 100L * (events.size() + 1), 0)));
    }
    return events;
  }

  private static RowChange.@Nullable Image createImage(String change, int valueIndex) {
    String key = change.substring(0, 1);
    char value = change.charAt(valueIndex);
    return value == '-' ? null : new RowChange.Image(key, ByteString.copyFromUtf8(key + value));
  }
}
