package io.pinlog.sdk;

import java.util.Optional;

/** The rows that a record's stream shares with those of three neighboring slots. */
public interface Rows<R> {
  Optional<R> findRow(String key);

  void putRow(String key, R row);

  /** Stores {@code row}, combined with any existing row by {@link Projector#mergeRows}. */
  void mergeRow(String key, R row);

  void deleteRow(String key);
}
