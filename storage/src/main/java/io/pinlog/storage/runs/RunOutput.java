package io.pinlog.storage.runs;

import io.pinlog.storage.wal.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A run file that is being written. No manifest lists it yet, so a restart deletes it. */
final class RunOutput {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Bounds the dirty pages behind which an fsync of the write-ahead log can queue. */
  private static final int SYNC_INTERVAL_BYTES = 4 << 20;

  private final StoreFiles files;
  private final long fileNumber;
  private final String name;
  private final LogFile file;
  private byte[] buffer = Bytes.EMPTY;
  private int bufferedBytes;
  private long writtenBytes;

  RunOutput(StoreFiles files, long fileNumber, String name, LogFile file) {
    this.files = files;
    this.fileNumber = fileNumber;
    this.name = name;
    this.file = file;
  }

  long getSizeBytes() {
    return writtenBytes + bufferedBytes;
  }

  void appendBytes(byte[] bytes, int offset, int length) throws IOException {
    for (int copied = 0; copied < length; ) {
      int count = Math.min(length - copied, BUFFER_BYTES - bufferedBytes);
      buffer = Bytes.ensureLength(buffer, bufferedBytes + count);
      System.arraycopy(bytes, offset + copied, buffer, bufferedBytes, count);
      bufferedBytes += count;
      copied += count;
      if (bufferedBytes == BUFFER_BYTES) {
        writeBuffer();
        if (writtenBytes % SYNC_INTERVAL_BYTES == 0) {
          file.syncData();
        }
      }
    }
  }

  /** Makes the content durable, and opens it for reading. */
  RunFile finishFile(RunInfo info) throws IOException {
    writeBuffer();
    file.syncData();
    file.close();
    return files.openRun(fileNumber, info);
  }

  void discardFile() throws IOException {
    file.close();
    files.directory.deleteFile(name);
  }

  private void writeBuffer() throws IOException {
    file.writeBytes(ByteBuffer.wrap(buffer, 0, bufferedBytes), writtenBytes);
    writtenBytes += bufferedBytes;
    bufferedBytes = 0;
  }
}
