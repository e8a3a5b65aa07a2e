package io.pinlog.worker.projection;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.engine.ProjectionStep;
import io.pinlog.engine.RowStore;
import io.pinlog.worker.extension.WorkerContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes the row changes that one page of records causes. Not thread-safe.
 *
 * <p>The projector never waits for I/O, which would count against its deadline. A row that is not
 * loaded reads as absent; the record's result is then discarded, and it runs again with that row.
 */
final class RowBatch {
  private static final int TARGET_COMMIT_BYTES = 1 << 20;
  private static final int MAX_READ_BYTES = 8 << 20;

  /** Approximates the memory that a key needs besides its characters. */
  private static final int KEY_OVERHEAD_BYTES = 64;

  /** The page can be divided, and reads or changes too many bytes. */
  static final class PageSizeException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** The stored rows of one build. */
  interface RowReader {
    /** Returns the slot of the fragments that the records of {@code streamId} use. */
    int computeSlot(String streamId);

    /** Passes the stored fragments among {@code keys} to {@code visitor}, as they arrive. */
    void readFragments(Set<RowKey> keys, BiConsumer<RowKey, ByteString> visitor);
  }

  /** One execution of one record. An empty value is an absent or deleted row. */
  private final class Attempt implements RowStore {
    final Set<RowKey> missingKeys = new HashSet<>();
    final Map<RowKey, Optional<ByteString>> writtenRows = new HashMap<>();
    final int slot;

    /** It counts only if the attempt has seen the rows that precede its record. */
    @Nullable PinlogException failure;

    Attempt(int slot) {
      this.slot = slot;
    }

    @Override
    public @Nullable ByteString getRow(String rowKey) {
      RowKey key = new RowKey(checkKey(rowKey), slot);
      Optional<ByteString> row = (changedRows.containsKey(key) ? changedRows : loadedRows).get(key);
      if (row == null) {
        missingKeys.add(key);
        return null;
      }
      return row.orElse(null);
    }

    @Override
    public void putRow(String key, ByteString json) {
      writtenRows.put(new RowKey(checkKey(key), slot), Optional.of(json));
    }

    @Override
    public void deleteRow(String key) {
      writtenRows.put(new RowKey(checkKey(key), slot), Optional.empty());
    }
  }

  private final WorkerContext context;
  private final Map<RowKey, Optional<ByteString>> loadedRows;
  private final Map<RowKey, Optional<ByteString>> changedRows = new HashMap<>();
  private final List<ProjectionStep> steps;
  private final boolean isDivisible;
  private final RowReader reader;
  private long readBytes;
  private long changedBytes;

  /**
   * {@code loadedRows} has stored rows that need no read, and gets those that are read.
   *
   * @param isDivisible whether a smaller page can be read. If not, its size has no limit
   */
  RowBatch(
      WorkerContext context,
      List<ProjectionStep> steps,
      boolean isDivisible,
      RowReader reader,
      Map<RowKey, Optional<ByteString>> loadedRows) {
    this.loadedRows = loadedRows;
    this.context = context;
    this.steps = steps;
    this.isDivisible = isDivisible;
    this.reader = reader;
  }

  /**
   * Returns the changed rows, where an empty value is a deletion.
   *
   * @throws PageSizeException as soon as a limit is passed, so that no page exhausts the heap
   */
  Map<RowKey, Optional<ByteString>> applySteps() {
    // A record that lacks a row waits, with the later ones of its fragments. They still run, so
    // that
    // one round trip loads most of their keys.
    Set<RowKey> keys = new HashSet<>();
    Set<Integer> waitingSlots = new HashSet<>();
    List<ProjectionStep> waitingSteps = new ArrayList<>();
    for (int index = 0; index < steps.size(); index++) {
      ProjectionStep step = steps.get(index);
      Attempt attempt = runAttempt(step);
      if (attempt.missingKeys.isEmpty() && !waitingSlots.contains(attempt.slot)) {
        finishAttempt(attempt);
      } else {
        addKeys(attempt, keys);
        waitingSlots.add(attempt.slot);
        waitingSteps.add(step);
      }
      if (attempt.failure != null && attempt.missingKeys.isEmpty()) {
        // It probably fails again, and each further record might take a timeout.
        waitingSteps.addAll(steps.subList(index + 1, steps.size()));
        break;
      }
    }
    loadRows(keys);
    for (ProjectionStep step : waitingSteps) {
      Attempt attempt = runAttempt(step);
      while (!attempt.missingKeys.isEmpty()) {
        keys.clear();
        addKeys(attempt, keys);
        loadRows(keys);
        attempt = runAttempt(step);
      }
      finishAttempt(attempt);
    }
    return changedRows;
  }

  private void finishAttempt(Attempt attempt) {
    if (attempt.failure != null) {
      throw attempt.failure;
    }
    attempt.writtenRows.forEach(this::changeRow);
    checkSize();
  }

  static long estimateWeight(Map<RowKey, Optional<ByteString>> rows) {
    long weight = 0;
    for (Map.Entry<RowKey, Optional<ByteString>> row : rows.entrySet()) {
      weight += 3L * KEY_OVERHEAD_BYTES + row.getKey().key().length() + getSize(row.getValue());
    }
    return weight;
  }

  /** Returns whether any of {@code steps} reads or writes a row. */
  static boolean usesRows(WorkerContext context, List<ProjectionStep> steps) {
    Set<RowKey> readKeys = new HashSet<>();
    RowReader recorder =
        new RowReader() {
          @Override
          public int computeSlot(String streamId) {
            return 0;
          }

          @Override
          public void readFragments(Set<RowKey> keys, BiConsumer<RowKey, ByteString> visitor) {
            readKeys.addAll(keys);
          }
        };
    return steps.stream()
        .anyMatch(
            step ->
                !new RowBatch(
                            context,
                            List.of(step),
                            /* isDivisible= */ false,
                            recorder,
                            new HashMap<>())
                        .applySteps()
                        .isEmpty()
                    || !readKeys.isEmpty());
  }

  /** Returns whether a page of twice the size would probably fit. */
  boolean isSmall() {
    return changedBytes < TARGET_COMMIT_BYTES / 2 && readBytes < MAX_READ_BYTES / 2;
  }

  /** Returns how many times larger a page could probably be, up to 64, with half of each limit. */
  int estimateGrowthFactor() {
    return (int)
        Math.min(
            64,
            Math.min(
                TARGET_COMMIT_BYTES / 2 / (changedBytes + 1),
                MAX_READ_BYTES / 2 / (readBytes + 1)));
  }

  private void addKeys(Attempt attempt, Set<RowKey> keys) {
    for (RowKey key : attempt.missingKeys) {
      if (keys.add(key)) {
        readBytes += key.key().length() + KEY_OVERHEAD_BYTES;
      }
    }
    checkSize();
  }

  private void changeRow(RowKey key, Optional<ByteString> row) {
    Optional<ByteString> previous = changedRows.put(key, row);
    changedBytes += getSize(row) + (previous == null ? key.key().length() : -getSize(previous));
  }

  private static int getSize(Optional<ByteString> row) {
    return row.isPresent() ? row.get().size() : 0;
  }

  private void checkSize() {
    if (isDivisible && (changedBytes > TARGET_COMMIT_BYTES || readBytes > MAX_READ_BYTES)) {
      throw new PageSizeException();
    }
  }

  private Attempt runAttempt(ProjectionStep step) {
    Attempt attempt = new Attempt(reader.computeSlot(step.streamId()));
    try {
      return context.runProjector(
          step.projector().getReleaseId(),
          () -> {
            step.updateRows(attempt);
            return attempt;
          });
    } catch (PinlogException e) {
      attempt.failure = e;
      return attempt;
    }
  }

  private void loadRows(Set<RowKey> keys) {
    if (!keys.isEmpty()) {
      keys.forEach(key -> loadedRows.put(key, Optional.empty()));
      reader.readFragments(
          keys,
          (key, row) -> {
            loadedRows.put(key, Optional.of(row));
            readBytes += row.size();
            checkSize();
          });
    }
  }

  /** Keys that differ only in unpaired surrogates would overwrite each other in UTF-8. */
  private static String checkKey(String key) {
    boolean hasSurrogate = false;
    for (int index = 0; index < key.length(); index++) {
      hasSurrogate |= Character.isSurrogate(key.charAt(index));
    }
    if (hasSurrogate && !UTF_8.newEncoder().canEncode(key)) {
      throw new PinlogException(
          ErrorCode.LOGIC_FAILED, "Row key \"" + key + "\" has an unpaired surrogate");
    }
    return key;
  }
}
