package io.pinlog.worker.archive;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Named objects under one URL. A name is a relative path. Thread-safe; every method blocks. */
interface ObjectStore {
  /** Atomically creates or replaces the object in one attempt, and returns when it is durable. */
  void putObject(String name, byte[] content) throws IOException;

  /** Makes an existing object durable, which an interrupted {@link #putObject} may not have. */
  void syncObject(String name) throws IOException;

  Optional<byte[]> findObject(String name) throws IOException;

  /** Returns the names in one directory that start with {@code namePrefix}. */
  List<String> listObjects(String namePrefix) throws IOException;

  /** Returns whether {@link #deleteObjects} would delete anything. */
  boolean hasObjects(String namePrefix) throws IOException;

  /** Durably deletes the objects of one directory whose names start with {@code namePrefix}. */
  void deleteObjects(String namePrefix) throws IOException;
}
