package io.pinlog.server.disk;

import io.pinlog.storage.wal.LogDirectory;
import io.pinlog.storage.wal.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Times the syncs of the files in the directories that it wraps. A direct write waits for the disk
 * too, so a sync's duration includes the longest write that it covers. Thread-safe.
 */
public final class SyncTimer {
  private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();
  private volatile long lastDurationNanos;

  public LogDirectory wrapDirectory(LogDirectory directory) {
    return new TimedDirectory(directory, this);
  }

  /** Returns the duration of the last sync, or of a running operation if that is longer. */
  long getLatencyMs() {
    long nowNanos = System.nanoTime();
    long latencyNanos = lastDurationNanos;
    for (long startNanos : startNanosByThread.values()) {
      latencyNanos = Math.max(latencyNanos, nowNanos - startNanos);
    }
    return TimeUnit.NANOSECONDS.toMillis(latencyNanos);
  }

  /** Returns the duration in nanoseconds. */
  private long timeOperation(FileOperation operation) throws IOException {
    long startNanos = System.nanoTime();
    startNanosByThread.put(Thread.currentThread(), startNanos);
    try {
      operation.run();
      return System.nanoTime() - startNanos;
    } finally {
      startNanosByThread.remove(Thread.currentThread());
    }
  }

  private interface FileOperation {
    void run() throws IOException;
  }

  private record TimedDirectory(LogDirectory directory, SyncTimer timer) implements LogDirectory {
    @Override
    public List<String> listFiles() throws IOException {
      return directory.listFiles();
    }

    @Override
    public LogFile openFile(String name) throws IOException {
      return new TimedFile(directory.openFile(name), timer, new AtomicLong());
    }

    @Override
    public LogFile openUncachedFile(String name) throws IOException {
      return new TimedFile(directory.openUncachedFile(name), timer, new AtomicLong());
    }

    @Override
    public void renameFile(String name, String newName) throws IOException {
      directory.renameFile(name, newName);
    }

    @Override
    public void deleteFile(String name) throws IOException {
      directory.deleteFile(name);
    }

    @Override
    public void syncDirectory() throws IOException {
      directory.syncDirectory();
    }

    @Override
    public String toString() {
      return directory.toString();
    }
  }

  private record TimedFile(LogFile file, SyncTimer timer, AtomicLong maxWriteNanos)
      implements LogFile {
    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public int getBlockBytes() {
      return file.getBlockBytes();
    }

    @Override
    public void readBytes(ByteBuffer target, long offset) throws IOException {
      file.readBytes(target, offset);
    }

    @Override
    public void writeBytes(ByteBuffer source, long offset) throws IOException {
      maxWriteNanos.accumulateAndGet(
          timer.timeOperation(() -> file.writeBytes(source, offset)), Math::max);
    }

    @Override
    public void syncData() throws IOException {
      timer.lastDurationNanos = maxWriteNanos.getAndSet(0) + timer.timeOperation(file::syncData);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
