package io.pinlog.systemtests.disk;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.Assumptions;

/** The faults that faulty_disk.c injects into a running node, in the order of its fields. */
enum DiskFault {
  FREE_BYTES,
  WRITE_ERRNO,
  SYNC_ERRNO,
  SYNC_DELAY_MS,
  TABLES_ONLY;

  static final int EIO = 5;
  static final int ENOSPC = 28;

  /** Compiles the library and preloads it into the nodes. Skips the test without a C compiler. */
  static void preloadLibrary(LocalClusterOptions options) {
    try (InputStream source = DiskFault.class.getResourceAsStream("faulty_disk.c")) {
      Path directory = Files.createTempDirectory(Path.of("target"), "faulty-disk").toAbsolutePath();
      Files.copy(source, directory.resolve("source.c"));
      Process compiler =
          new ProcessBuilder("sh", "-c", "cc -shared -fPIC -o library.so source.c -ldl")
              .directory(directory.toFile())
              .start();
      List<String> errors = compiler.errorReader(StandardCharsets.UTF_8).lines().toList();
      int exitCode = compiler.onExit().join().exitValue();
      Assumptions.assumeTrue(exitCode != 127, "cc is not installed");
      assertThat(exitCode).as("%s", errors).isZero();
      options.putEnvironmentVariable("LD_PRELOAD", directory.resolve("library.so").toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void clearFaults(List<LocalNode> nodes) {
    for (DiskFault fault : values()) {
      nodes.forEach(node -> fault.setValue(node, 0));
    }
  }

  /** The value persists across restarts of the node. */
  void setValue(LocalNode node, long value) {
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
