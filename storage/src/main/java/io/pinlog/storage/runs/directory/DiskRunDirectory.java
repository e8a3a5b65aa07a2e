package io.pinlog.storage.runs.directory;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.storage.DiskSpace;
import io.pinlog.storage.PageCache;
import io.pinlog.storage.wal.DiskDirectory;
import io.pinlog.storage.wal.LogFile;
import io.pinlog.storage.wal.UnreadableSectorException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store's directory in the real file system. Writes wait while the disk is full. */
public final class DiskRunDirectory implements RunDirectory {
  /** The JDK copies each heap buffer from a cached, per-thread direct buffer of the same size. */
  private static final int MAX_TRANSFER_BYTES = 128 << 10;

  /** Whether {@link PageCache} can be used. */
  public static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

  // A read that takes longer than this, plus the time to copy, has probably missed the page cache.
  private static final long SLOW_READ_NANOS = 40_000;

  /** The directory counts as disk-bound until this many reads in a row have been fast. */
  private static final int FAST_READ_COUNT = 64;

  private final AtomicInteger fastReadCount = new AtomicInteger(FAST_READ_COUNT);
  private final Path path;
  private final DiskDirectory directory;

  /** Opens {@code path}, after durably creating it if it is absent. */
  public DiskRunDirectory(Path path) throws IOException {
    this(path, _ -> {});
  }

  /** Each failed fsync reaches {@code syncFailureHandler} before it is thrown. */
  public DiskRunDirectory(Path path, Consumer<Throwable> syncFailureHandler) throws IOException {
    this.path = path;
    directory = DiskDirectory.open(path, syncFailureHandler);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return directory.listFiles();
  }

  @Override
  public LogFile openFile(String name) throws IOException {
    return directory.openFile(name);
  }

  @Override
  public LogFile openUncachedFile(String name) throws IOException {
    return directory.openUncachedFile(name);
  }

  /** An asynchronous channel on a direct executor reads on the calling thread, uninterruptibly. */
  @Override
  public LogFile openReadOnlyFile(String name) throws IOException {
    return new ReadOnlyFile(
        name,
        AsynchronousFileChannel.open(
            path.resolve(name),
            Set.of(StandardOpenOption.READ),
            MoreExecutors.newDirectExecutorService()));
  }

  @Override
  public void linkFile(RunDirectory source, String sourceName, String name) throws IOException {
    Path existing = ((DiskRunDirectory) source).path.resolve(sourceName);
    DiskSpace.retryWhileFull(path, () -> Files.createLink(path.resolve(name), existing));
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
  public boolean isDiskBound() {
    return IS_LINUX
        && fastReadCount.get() < FAST_READ_COUNT
        && NativeCalls.LINKED.state() == Future.State.SUCCESS;
  }

  @Override
  public long getUsableBytes() {
    return path.toFile().getUsableSpace();
  }

  @Override
  public void deleteDirectory() throws IOException {
    directory.deleteDirectory();
  }

  @Override
  public String toString() {
    return path.toString();
  }

  private void recordRead(long durationNanos, int length) {
    if (durationNanos > SLOW_READ_NANOS + length) {
      fastReadCount.set(0);
    } else if (fastReadCount.get() < FAST_READ_COUNT) {
      fastReadCount.incrementAndGet();
    }
  }

  /** The first native call takes about 100 ms, so a thread of its own makes it on demand. */
  private static final class NativeCalls {
    static final Future<?> LINKED =
        CompletableFuture.runAsync(
            () -> {
              try (PageCache pages = new PageCache(Path.of(""))) {
                pages.prefetchBytes(0, 0);
              }
            },
            Thread.ofPlatform().daemon()::start);
  }

  private final class ReadOnlyFile implements LogFile {
    private final AsynchronousFileChannel channel;
    private final String name;

    /** Opened by the first prefetch, because the JDK does not expose the channel's descriptor. */
    private @Nullable PageCache pages;

    ReadOnlyFile(String name, AsynchronousFileChannel channel) {
      this.name = name;
      this.channel = channel;
    }

    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void readBytes(ByteBuffer target, long offset) throws IOException {
      long baseOffset = offset - target.position();
      int end = target.limit();
      int length = target.remaining();
      long startNanos = System.nanoTime();
      try {
        for (int count = 0; count >= 0 && target.position() < end; ) {
          target.limit(Math.min(end, target.position() + MAX_TRANSFER_BYTES));
          count =
              Uninterruptibles.getUninterruptibly(
                  channel.read(target, baseOffset + target.position()));
        }
      } catch (ExecutionException e) {
        throw UnreadableSectorException.classifyError(
            e.getCause() instanceof IOException cause ? cause : new IOException(e));
      } finally {
        target.limit(end);
      }
      recordRead(System.nanoTime() - startNanos, length);
    }

    @Override
    public void readUncachedBytes(ByteBuffer target, long offset) throws IOException {
      try (LogFile file = DiskDirectory.openUncachedReader(path.resolve(name))) {
        file.readBytes(target, offset);
      } catch (NoSuchFileException e) {
        // A merge has replaced the run, so its blocks on the disk no longer matter.
        readBytes(target, offset);
      }
    }

    @Override
    public synchronized void prefetchBytes(long offset, long length) {
      if (pages == null && channel.isOpen()) {
        pages = new PageCache(path.resolve(name));
      }
      if (pages != null) {
        pages.prefetchBytes(offset, length);
      }
    }

    @Override
    public void writeBytes(ByteBuffer source, long offset) {
      throw new NonWritableChannelException();
    }

    @Override
    public void syncData() {
      throw new NonWritableChannelException();
    }

    @Override
    public synchronized void close() throws IOException {
      if (pages != null) {
        pages.close();
        pages = null;
      }
      channel.close();
    }
  }
}
