package io.pinlog.storage.wal;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file, which stays usable when it is renamed. Reads may run concurrently with a write. */
public interface LogFile extends Closeable {
  long getSize() throws IOException;

  /**
   * Fills {@code target} from {@code offset}, stopping early only at the end of the file.
   *
   * @throws UnreadableSectorException if the disk cannot read a part of the range
   */
  void readBytes(ByteBuffer target, long offset) throws IOException;

  /** Like {@link #readBytes}, but from the disk even if the page cache has the range. */
  default void readUncachedBytes(ByteBuffer target, long offset) throws IOException {
    readBytes(target, offset);
  }

  /** Starts reading a range into the page cache, without waiting for it. */
  default void prefetchBytes(long offset, long length) {}

  /** Returns the number of which the offset and the length of every write must be multiples. */
  default int getBlockBytes() {
    return 1;
  }

  default int roundUpToBlock(int byteCount) {
    return Math.ceilDiv(byteCount, getBlockBytes()) * getBlockBytes();
  }

  /** Writes all of {@code source} at {@code offset}, extending the file if necessary. */
  void writeBytes(ByteBuffer source, long offset) throws IOException;

  /** Makes the file's content and size durable, like fdatasync. */
  void syncData() throws IOException;
}
