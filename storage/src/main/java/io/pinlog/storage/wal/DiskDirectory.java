package io.pinlog.storage.wal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.pinlog.storage.DiskSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/**
 * A directory of the real file system, whose writes wait while the disk is full. Interrupting a
 * thread that uses a file closes that file.
 */
public final class DiskDirectory implements LogDirectory {
  /** The JDK copies each heap buffer into a cached, per-thread direct buffer of the same size. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final Path path;

  private DiskDirectory(Path path) {
    this.path = path;
  }

  /** Opens {@code path}, after durably creating it and its missing parents. */
  public static DiskDirectory open(Path path) throws IOException {
    Path parent = path.toAbsolutePath().getParent();
    if (!Files.isDirectory(path) && parent != null) {
      DiskDirectory parentDirectory = open(parent);
      DiskSpace.retryWhileFull(parent, () -> Files.createDirectories(path));
      parentDirectory.syncDirectory();
    }
    return new DiskDirectory(path);
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  @Override
  public LogFile openFile(String name) throws IOException {
    return new DiskFile(
        path,
        DiskSpace.retryWhileFull(
            path, () -> FileChannel.open(path.resolve(name), CREATE, READ, WRITE)));
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    DiskSpace.retryWhileFull(
        path,
        () ->
            Files.move(path.resolve(name), path.resolve(newName), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(path.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  @Override
  public String toString() {
    return path.toString();
  }

  private record DiskFile(Path directory, FileChannel channel) implements LogFile {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void readBytes(ByteBuffer target, long offset) throws IOException {
      long baseOffset = offset - target.position();
      while (target.hasRemaining()) {
        int count = channel.read(sliceTransfer(target), baseOffset + target.position());
        if (count < 0) {
          return;
        }
        target.position(target.position() + count);
      }
    }

    @Override
    public void writeBytes(ByteBuffer source, long offset) throws IOException {
      long baseOffset = offset - source.position();
      while (source.hasRemaining()) {
        int count =
            DiskSpace.retryWhileFull(
                directory,
                () -> channel.write(sliceTransfer(source), baseOffset + source.position()));
        source.position(source.position() + count);
      }
    }

    @Override
    public void syncData() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
      return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    }
  }
}
