package io.pinlog.sdk;

import java.util.Optional;

/** One partition's rows of a projection. */
public interface Rows<R> {
  Optional<R> findRow(String key);

  void putRow(String key, R row);

  /** Stores {@code row}, combined with any existing row by {@link Projector#mergeRows}. */
  void mergeRow(String key, R row);

  void deleteRow(String key);
}
