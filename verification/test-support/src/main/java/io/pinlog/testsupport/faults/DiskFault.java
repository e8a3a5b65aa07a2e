package io.pinlog.testsupport.faults;

import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;

/** The faults that faulty_disk.c injects into a running node, in the order of its fields. */
public enum DiskFault {
  FREE_BYTES,
  WRITE_ERRNO,
  SYNC_ERRNO,
  SYNC_DELAY_MS,
  TABLES_ONLY;

  public static final int EIO = 5;
  public static final int ENOSPC = 28;

  private static final int COMMAND_NOT_FOUND = 127;

  /** Compiles the library and preloads it into the nodes. Returns false without a C compiler. */
  public static boolean preloadLibrary(LocalClusterOptions options, Path parentDirectory) {
    try (InputStream source = DiskFault.class.getResourceAsStream("faulty_disk.c")) {
      Path directory = Files.createTempDirectory(parentDirectory, "faulty-disk").toAbsolutePath();
      Files.copy(Objects.requireNonNull(source), directory.resolve("source.c"));
      Process compiler =
          new ProcessBuilder("sh", "-c", "cc -shared -fPIC -o library.so source.c -ldl")
              .directory(directory.toFile())
              .start();
      List<String> errors = compiler.errorReader(StandardCharsets.UTF_8).lines().toList();
      int exitCode = compiler.onExit().join().exitValue();
      if (exitCode == COMMAND_NOT_FOUND) {
        return false;
      } else if (exitCode != 0) {
        throw new IllegalStateException("Cannot compile faulty_disk.c: " + errors);
      }
      options.putEnvironmentVariable("LD_PRELOAD", directory.resolve("library.so").toString());
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void clearFaults(List<LocalNode> nodes) {
    for (DiskFault fault : values()) {
      nodes.forEach(node -> fault.setValue(node, 0));
    }
  }

  /** The value persists across restarts of the node. */
  public void setValue(LocalNode node, long value) {
    try (FileChannel file =
        FileChannel.open(Path.of(node.getDataDirectory() + ".faults"), StandardOpenOption.WRITE)) {
      file.write(
          ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder()).putLong(0, value),
          (long) List.of(values()).indexOf(this) * Long.BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
