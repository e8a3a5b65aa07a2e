package io.pinlog.experiments.rocksdb;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.DiskSpace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Decides which errors of RocksDB are corruption, which a peer can repair. */
final class RocksDbErrors {
  /** The Java binding has no subcode for a missing file, and none for an unreadable sector. */
  private static final Pattern UNREADABLE_FILE =
      Pattern.compile("No such file or directory|While (pread|reading).*Input/output error");

  private RocksDbErrors() {}

  static RuntimeException translateException(Path path, RocksDBException cause) {
    String message = "RocksDB " + path + ": " + cause.getMessage();
    // A truncated MANIFEST can end before the record that creates a column family.
    boolean corrupt =
        hasCode(cause, Status.Code.Corruption)
            || UNREADABLE_FILE.matcher(message).find()
            || message.contains("Column family not found");
    return corrupt
        ? new CorruptDataException(message, cause)
        : new UncheckedIOException(new IOException(message, cause));
  }

  static boolean hasCode(RocksDBException error, Status.Code code) {
    Status status = error.getStatus();
    return status != null && status.getCode() == code;
  }

  /** A call of RocksDB that has no effect if it fails. */
  interface Operation<T> {
    T run() throws RocksDBException;
  }

  /** RocksDB refuses writes after a flush ran out of space, and resumes once there is enough. */
  static <T> T retryWhileFull(Path path, Operation<T> operation) {
    try {
      return DiskSpace.retryWhileFull(
          path,
          () -> {
            try {
              return operation.run();
            } catch (RocksDBException e) {
              if (DiskSpace.hasNoSpaceMessage(e)) {
                throw new IOException(e.getMessage(), e);
              }
              throw translateException(path, e);
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
