package io.pinlog.storage.runs;

import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunInfo;
import io.pinlog.storage.wal.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A run file that is being written. No manifest lists it yet, so a restart deletes it.
 *
 * <p>A large run of records bypasses the page cache, because allocating pages can cost more than
 * the write (journal/run-store.md), unless it is from a {@link RunOrigin#FLUSH}: a failover reads
 * the newest records of all active workflows at once (journal/failover.md).
 */
final class RunOutput {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Whole disk blocks that, with the array's header, fit in the smallest region of a G1 heap. */
  private static final int UNCACHED_BUFFER_BYTES = (1 << 20) - 4096;

  /** Bounds the unsynced data behind which an fsync of the write-ahead log can queue. */
  private static final int SYNC_INTERVAL_BYTES = 4 * UNCACHED_BUFFER_BYTES;

  private final StoreFiles files;
  private final long fileNumber;
  private final String name;
  private final boolean cold;
  private LogFile file;
  private boolean uncached;
  private byte[] buffer = Bytes.EMPTY;
  private int bufferedBytes;
  private long writtenBytes;
  private long syncedBytes;

  RunOutput(StoreFiles files, long fileNumber, String name, boolean cold) throws IOException {
    this.files = files;
    this.fileNumber = fileNumber;
    this.name = name;
    this.cold = cold;
    file = files.directory.openFile(name);
  }

  long getSizeBytes() {
    return writtenBytes + bufferedBytes;
  }

  void appendBytes(byte[] bytes, int offset, int length) throws IOException {
    if (!uncached && cold && bufferedBytes + length >= BUFFER_BYTES) {
      bypassPageCache();
    }
    int capacity = uncached ? UNCACHED_BUFFER_BYTES : BUFFER_BYTES;
    for (int copied = 0; copied < length; ) {
      int count = Math.min(length - copied, capacity - bufferedBytes);
      buffer = Bytes.ensureLength(buffer, bufferedBytes + count);
      System.arraycopy(bytes, offset + copied, buffer, bufferedBytes, count);
      bufferedBytes += count;
      copied += count;
      if (bufferedBytes == capacity) {
        writeBuffer();
        if (writtenBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
          file.syncData();
          syncedBytes = writtenBytes;
        }
      }
    }
  }

  /** Makes the content durable, and opens it for reading. */
  RunFile finishFile(RunInfo info) throws IOException {
    if (uncached) {
      // The tail is not a whole block. A sync covers the file's writes through any descriptor.
      file.close();
      file = files.directory.openFile(name);
    }
    writeBuffer();
    file.syncData();
    closeFile();
    return files.openRun(fileNumber, info);
  }

  void discardFile() throws IOException {
    closeFile();
    files.directory.deleteFile(name);
  }

  private void bypassPageCache() throws IOException {
    file.close();
    file = files.directory.openUncachedFile(name);
    byte[] spare = files.environment.spareOutputBuffers.poll();
    byte[] larger = spare == null ? new byte[UNCACHED_BUFFER_BYTES] : spare;
    System.arraycopy(buffer, 0, larger, 0, bufferedBytes);
    buffer = larger;
    uncached = true;
  }

  private void writeBuffer() throws IOException {
    file.writeBytes(ByteBuffer.wrap(buffer, 0, bufferedBytes), writtenBytes);
    writtenBytes += bufferedBytes;
    bufferedBytes = 0;
  }

  private void closeFile() throws IOException {
    if (uncached) {
      uncached = false;
      files.environment.spareOutputBuffers.offer(buffer);
      buffer = Bytes.EMPTY;
    }
    file.close();
  }
}
