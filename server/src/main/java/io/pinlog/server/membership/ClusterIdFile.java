package io.pinlog.server.membership;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ID of the only cluster that a node may be in. It is kept outside the data directory, because
 * a wiped member would otherwise have the inputs of a first installation. Thread-safe.
 */
public final class ClusterIdFile {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterIdFile.class);

  /** An ID and a line end. A longer file may be an unrelated one, and is never replaced. */
  private static final int MAX_FILE_BYTES = 18;

  private final Path path;
  private final Path directory;
  private volatile String clusterId;

  /** {@code storedId} is the cluster of the data directory, or "". It replaces a corrupt ID. */
  ClusterIdFile(Path file, Path dataDirectory, String storedId) throws IOException {
    path = file.toAbsolutePath().normalize();
    if (path.startsWith(dataDirectory.toAbsolutePath().normalize())) {
      throw createError("a path outside --data-dir", "one inside");
    }
    directory = requireNonNull(path.getParent());
    clusterId = readClusterId();
    if (!clusterId.matches("|[0-9a-f]{16}")) {
      if (storedId.isEmpty() || Files.size(path) > MAX_FILE_BYTES) {
        throw createError(
            "a cluster ID of 16 hexadecimal digits", "\"%.64s\"".formatted(clusterId));
      }
      LOG.warn("{} is corrupt; replacing it with the data directory's cluster ID", path);
      clusterId = "";
    }
    if (!storedId.isEmpty() && !admitsCluster(storedId)) {
      throw createError("the data directory's cluster ID " + storedId, clusterId);
    }
  }

  public static Path getDefaultPath(Path dataDirectory) {
    return Path.of(dataDirectory.toAbsolutePath().normalize() + ".cluster-id");
  }

  /** Returns "" if the node has never been in a cluster. */
  public String getClusterId() {
    return clusterId;
  }

  /** Returns why the node must not be one of a new cluster's first nodes, or "". */
  public String findInitializationRefusal() {
    if (!clusterId.isEmpty()) {
      return "belongs to cluster %s, as %s says. To rejoin it, start the node with another member in --join. To abandon that cluster and its data, delete that file and restart the node"
          .formatted(clusterId, path);
    }
    return Files.isWritable(directory)
        ? ""
        : "cannot create %s, which would stop it from founding a second cluster after the loss of its disk. Restart it with a --cluster-id-file in a writable directory"
            .formatted(path);
  }

  boolean admitsCluster(String otherId) {
    return clusterId.isEmpty() || clusterId.equals(otherId);
  }

  /** Rewrites and describes a member's file if it no longer has {@code storedId}. */
  synchronized List<String> repairFile(String storedId) throws IOException {
    String foundId = readClusterId();
    if (storedId.isEmpty()
        || foundId.equals(storedId)
        || (foundId.isEmpty() && !Files.isWritable(directory))) {
      return List.of();
    }
    writeClusterId(storedId);
    return List.of(path + " is corrupt or missing");
  }

  /** A member that cannot write the file keeps serving, because it also refuses initialization. */
  synchronized void recordClusterId(String storedId) {
    if (storedId.isEmpty() || !clusterId.isEmpty()) {
      return;
    }
    clusterId = storedId;
    try {
      writeClusterId(storedId);
    } catch (IOException e) {
      LOG.warn("Cannot write the cluster ID {} to --cluster-id-file: {}", storedId, e.toString());
    }
  }

  private String readClusterId() throws IOException {
    return Files.exists(path)
        ? Files.readString(path, ISO_8859_1).strip().toLowerCase(Locale.ROOT)
        : "";
  }

  private void writeClusterId(String storedId) throws IOException {
    Path temporaryFile = Path.of(path + ".tmp");
    Files.writeString(
        temporaryFile, storedId + "\n", UTF_8, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
    Files.move(temporaryFile, path, ATOMIC_MOVE);
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private PinlogException createError(String expected, String found) {
    return new PinlogException(
        ErrorCode.INVALID_ARGUMENT,
        "--cluster-id-file %s: expected %s, found %s".formatted(path, expected, found));
  }
}
