package io.pinlog.engine;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One record, its converted inputs and emitted events, and the projector that applies them.
 *
 * @param laterSteps the record's remaining events, from the first that another release applies
 */
public record ProjectionStep(
    ProjectionDefinition projector,
    String streamId,
    StreamRecord record,
    List<Payload> events,
    List<ProjectionStep> laterSteps) {
  public ProjectionStep(
      ProjectionDefinition projector, String streamId, StreamRecord record, List<Payload> events) {
    this(projector, streamId, record, events, List.of());
  }

  public ProjectionStep replaceRecord(StreamRecord replacement) {
    return new ProjectionStep(projector, streamId, replacement, events, laterSteps);
  }

  /** Returns this step and the later ones, each of which needs one projector. */
  public Stream<ProjectionStep> listParts() {
    return Stream.concat(Stream.of(this), laterSteps.stream());
  }

  /** If it throws, it has written nothing. An exception from {@code store} propagates unchanged. */
  public void updateRows(RowStore store) {
    if (laterSteps.isEmpty()) {
      projector.updateRows(this, store);
      return;
    }
    // A store need not show a record its own writes.
    Map<String, Optional<ByteString>> changes = new LinkedHashMap<>();
    RowStore buffer = new BufferedStore(store, changes);
    listParts().forEach(step -> step.projector.updateRows(step, buffer));
    changes.forEach(
        (key, row) ->
            row.ifPresentOrElse(json -> store.putRow(key, json), () -> store.deleteRow(key)));
  }

  /** Returns the statements of a JDBC projector. */
  public List<SqlStatement> createStatements() {
    return listParts().flatMap(step -> step.projector.createStatements(step).stream()).toList();
  }

  /** An empty value in {@code changes} is a deletion. */
  private record BufferedStore(RowStore store, Map<String, Optional<ByteString>> changes)
      implements RowStore {
    @Override
    public @Nullable ByteString getRow(String key) {
      Optional<ByteString> changed = changes.get(key);
      return changed == null ? store.getRow(key) : changed.orElse(null);
    }

    @Override
    public void putRow(String key, ByteString json) {
      changes.put(key, Optional.of(json));
    }

    @Override
    public void deleteRow(String key) {
      changes.put(key, Optional.empty());
    }
  }
}
