package io.pinlog.worker.projection;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.engine.ProjectionStep;
import io.pinlog.engine.RowStore;
import io.pinlog.worker.extension.WorkerContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Computes the row changes that one page of records causes. Not thread-safe.
 *
 * <p>The projector never waits for I/O, which would count against its deadline. A row that is not
 * loaded reads as absent; the record's result is then discarded, and it runs again with that row.
 */
final class RowBatch {
  /** One execution of one record. An empty value is an absent or deleted row. */
  private final class Attempt implements RowStore {
    final Set<String> missingKeys = new HashSet<>();
    final Map<String, Optional<ByteString>> writtenRows = new HashMap<>();

    @Override
    public @Nullable ByteString getRow(String key) {
      Optional<ByteString> row =
          (changedRows.containsKey(checkKey(key)) ? changedRows : loadedRows).get(key);
      if (row == null) {
        missingKeys.add(key);
        return null;
      }
      return row.orElse(null);
    }

    @Override
    public void putRow(String key, ByteString json) {
      writtenRows.put(checkKey(key), Optional.of(json));
    }

    @Override
    public void deleteRow(String key) {
      writtenRows.put(checkKey(key), Optional.empty());
    }
  }

  private final WorkerContext context;
  private final Map<String, Optional<ByteString>> loadedRows = new HashMap<>();
  private final Map<String, Optional<ByteString>> changedRows = new HashMap<>();

  RowBatch(WorkerContext context) {
    this.context = context;
  }

  /** Returns the changed rows, where an empty value is a deletion. */
  Map<String, Optional<ByteString>> applySteps(
      List<ProjectionStep> steps, Function<Set<String>, Map<String, ByteString>> readRows) {
    // A first pass finds most keys, so that they take one round trip instead of one each.
    loadRows(
        steps.stream()
            .flatMap(step -> runAttempt(step).missingKeys.stream())
            .collect(Collectors.toSet()),
        readRows);
    for (ProjectionStep step : steps) {
      Attempt attempt = runAttempt(step);
      while (!attempt.missingKeys.isEmpty()) {
        loadRows(attempt.missingKeys, readRows);
        attempt = runAttempt(step);
      }
      changedRows.putAll(attempt.writtenRows);
    }
    return changedRows;
  }

  private Attempt runAttempt(ProjectionStep step) {
    Attempt attempt = new Attempt();
    try {
      return context.runLogic(
          () -> {
            step.updateRows(attempt);
            return attempt;
          });
    } catch (PinlogException e) {
      if (attempt.missingKeys.isEmpty()) {
        throw e;
      }
      return attempt;
    }
  }

  private void loadRows(Set<String> keys, Function<Set<String>, Map<String, ByteString>> readRows) {
    if (!keys.isEmpty()) {
      Map<String, ByteString> rows = readRows.apply(keys);
      keys.forEach(key -> loadedRows.put(key, Optional.ofNullable(rows.get(key))));
    }
  }

  /** Keys that differ only in unpaired surrogates would overwrite each other in UTF-8. */
  private static String checkKey(String key) {
    if (!UTF_8.newEncoder().canEncode(key)) {
      throw new PinlogException(
          ErrorCode.LOGIC_FAILED, "Row key \"" + key + "\" has an unpaired surrogate");
    }
    return key;
  }
}
