package io.pinlog.server.disk;

import io.pinlog.storage.wal.LogDirectory;
import io.pinlog.storage.wal.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Times the syncs of the files in the directories that it wraps. Thread-safe. */
public final class SyncTimer {
  private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();
  private volatile long lastDurationNanos;

  public LogDirectory wrapDirectory(LogDirectory directory) {
    return new TimedDirectory(directory, this);
  }

  /** Returns the duration of the last sync, or of a running one if that is already longer. */
  long getLatencyMillis() {
    long nowNanos = System.nanoTime();
    long latencyNanos = lastDurationNanos;
    for (long startNanos : startNanosByThread.values()) {
      latencyNanos = Math.max(latencyNanos, nowNanos - startNanos);
    }
    return TimeUnit.NANOSECONDS.toMillis(latencyNanos);
  }

  private void timeSync(LogFile file) throws IOException {
    long startNanos = System.nanoTime();
    startNanosByThread.put(Thread.currentThread(), startNanos);
    try {
      file.syncData();
      lastDurationNanos = System.nanoTime() - startNanos;
    } finally {
      startNanosByThread.remove(Thread.currentThread());
    }
  }

  private record TimedDirectory(LogDirectory directory, SyncTimer timer) implements LogDirectory {
    @Override
    public List<String> listFiles() throws IOException {
      return directory.listFiles();
    }

    @Override
    public LogFile openFile(String name) throws IOException {
      return new TimedFile(directory.openFile(name), timer);
    }

    @Override
    public LogFile openUncachedFile(String name) throws IOException {
      return new TimedFile(directory.openUncachedFile(name), timer);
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

  private record TimedFile(LogFile file, SyncTimer timer) implements LogFile {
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
      file.writeBytes(source, offset);
    }

    @Override
    public void syncData() throws IOException {
      timer.timeSync(file);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
