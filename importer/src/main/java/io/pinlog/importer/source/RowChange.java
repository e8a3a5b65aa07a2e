package io.pinlog.importer.source;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One row's change, as a source reports it. At least one image is present. */
public record RowChange(
    String table, Operation operation, @Nullable Image before, @Nullable Image after) {
  public enum Operation {
    /** An existing row in a change log's snapshot. */
    READ,
    INSERT,
    UPDATE,
    DELETE
  }

  /** A row as a JSON object, and the key of its stream. */
  public record Image(String key, ByteString json) {}

  public String getKey() {
    return requireNonNull(after != null ? after : before).key();
  }

  /** A row that moves to another stream is deleted from the old one and inserted into the new. */
  public List<RowChange> splitByStream() {
    return before == null || after == null || before.key().equals(after.key())
        ? List.of(this)
        : List.of(
            new RowChange(table, Operation.DELETE, before, null),
            new RowChange(table, Operation.INSERT, null, after));
  }
}
