package io.pinlog.testsupport.faults;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.pinlog.api.JvmOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * Replaces name resolution in this JVM and in those that it starts. Their caches stay in effect.
 */
final class HostsFile {
  private final Path path;
  private final Map<String, InetAddress> entries = new TreeMap<>();

  /** The JVM reads the property once, so this must precede any use of {@link InetAddress}. */
  HostsFile(Path path) throws IOException {
    this.path = path.toAbsolutePath();
    System.setProperty(JvmOptions.HOSTS_FILE_PROPERTY, this.path.toString());
    Files.createDirectories(path.getParent());
    putEntry("localhost", InetAddress.getLoopbackAddress());
    putEntry(
        Files.readString(Path.of("/proc/sys/kernel/hostname")).strip(),
        InetAddress.getLoopbackAddress());
  }

  synchronized void putEntry(String host, InetAddress ip) {
    entries.put(host, ip);
    try {
      Path temporaryPath = Path.of(path + ".tmp");
      Files.write(
          temporaryPath,
          entries.entrySet().stream()
              .map(entry -> entry.getValue().getHostAddress() + " " + entry.getKey())
              .toList());
      Files.move(temporaryPath, path, ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
