package io.pinlog.objectstore;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Named objects under one URL. A name is a relative path. Thread-safe; every method blocks. */
public interface ObjectStore {
  record ObjectInfo(String name, long sizeBytes, Instant modificationTime) {}

  /**
   * Atomically creates or replaces the object, and returns when it is durable. A failed attempt may
   * still be stored later.
   */
  default void putObject(String name, byte[] content) throws IOException {
    Retries.retryRequest(
        () -> {
          putObjectOnce(name, content);
          return true;
        });
  }

  /**
   * One attempt of {@link #putObject}, for a caller that has a fallback, or gives each attempt its
   * own content.
   */
  void putObjectOnce(String name, byte[] content) throws IOException;

  /**
   * Like {@link #putObject}, but returns false and changes nothing if the object exists. A failed
   * attempt of the same call may have created it.
   */
  boolean createObject(String name, byte[] content) throws IOException;

  /** Makes an existing object durable, which an interrupted {@link #putObject} may not have. */
  void syncObject(String name) throws IOException;

  default Optional<byte[]> findObject(String name) throws IOException {
    return Retries.retryRequest(() -> findObjectOnce(name));
  }

  /** One attempt of {@link #findObject}, for a caller that has a fallback. */
  Optional<byte[]> findObjectOnce(String name) throws IOException;

  /** Returns the names in one directory that start with {@code namePrefix}. */
  List<String> listObjects(String namePrefix) throws IOException;

  /** Describes the readable objects directly in {@code directory}, which is empty for the root. */
  List<ObjectInfo> describeObjects(String directory) throws IOException;

  /** Returns whether {@link #deleteObjects} would delete anything. */
  boolean hasObjects(String namePrefix) throws IOException;

  /** Durably deletes the objects of one directory whose names start with {@code namePrefix}. */
  void deleteObjects(String namePrefix) throws IOException;
}
