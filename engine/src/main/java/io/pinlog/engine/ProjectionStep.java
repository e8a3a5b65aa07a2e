package io.pinlog.engine;

import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import java.util.List;

/** One record, its converted inputs and emitted events, and the projector that applies them. */
public record ProjectionStep(
    ProjectionDefinition projector, String streamId, StreamRecord record, List<Payload> events) {
  public ProjectionStep replaceRecord(StreamRecord replacement) {
    return new ProjectionStep(projector, streamId, replacement, events);
  }

  /** If it throws, it has written nothing. An exception from {@code store} propagates unchanged. */
  public void updateRows(RowStore store) {
    projector.updateRows(this, store);
  }

  /** Returns the statements of a JDBC projector. */
  public List<SqlStatement> createStatements() {
    return projector.createStatements(this);
  }
}
