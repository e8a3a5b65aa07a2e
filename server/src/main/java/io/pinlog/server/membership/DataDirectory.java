package io.pinlog.server.membership;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.PrivateFiles;
import io.pinlog.api.v1.NodeFile;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.wal.ChecksummedFile;
import io.pinlog.storage.wal.DiskDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A locked data directory: its layout, and the node file that holds its format version and
 * identity.
 */
public final class DataDirectory implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final int FORMAT_VERSION = 1;

  /**
   * Closing any channel to a file releases the whole process's POSIX lock, so it is opened once.
   */
  private static final Set<Path> OPEN_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lockChannel;

  /** Peers cannot restore the node ID, so the file has two copies. */
  private final List<ChecksummedFile> nodeFiles;

  private final ChecksummedFile restartFile;
  private final ChecksummedFile coreSpeedFile;
  private byte[] savedContent = new byte[0];

  private DataDirectory(Path path, DiskDirectory directory, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
    this.nodeFiles =
        List.of(
            new ChecksummedFile(directory, "node", FORMAT_VERSION),
            new ChecksummedFile(directory, "node.copy", FORMAT_VERSION));
    this.restartFile = new ChecksummedFile(directory, "restart", FORMAT_VERSION);
    this.coreSpeedFile = new ChecksummedFile(directory, "core-speed", FORMAT_VERSION);
  }

  public static synchronized DataDirectory open(Path path) throws IOException {
    DiskDirectory directory = DiskDirectory.open(path);
    PrivateFiles.restrictDirectory(path);
    Path realPath = path.toRealPath();
    if (!OPEN_PATHS.contains(realPath)) {
      FileChannel channel = PrivateFiles.openChannel(realPath.resolve("lock"), CREATE, WRITE);
      if (channel.tryLock() != null) {
        OPEN_PATHS.add(realPath);
        return new DataDirectory(realPath, directory, channel);
      }
      channel.close();
    }
    throw new IOException("The data directory " + path + " is in use by another node");
  }

  public ChecksummedFile getRestartFile() {
    return restartFile;
  }

  public ChecksummedFile getCoreSpeedFile() {
    return coreSpeedFile;
  }

  public Path getLogDirectory() {
    return path.resolve("wal");
  }

  public Path getGroupDirectory(int groupId) {
    return path.resolve("groups").resolve(Integer.toString(groupId));
  }

  /** Returns the groups that have a directory, whether or not their replica is open. */
  public List<Integer> listGroupIds() throws IOException {
    return listGroupIds(path.resolve("groups"));
  }

  /** Returns the directory in which a restore builds the state of a replica. */
  public Path getStagingDirectory(int groupId) {
    return path.resolve("staging").resolve(Integer.toString(groupId));
  }

  public List<Integer> listStagedGroupIds() throws IOException {
    return listGroupIds(path.resolve("staging"));
  }

  /** Returns the directory in which a standby's replica follows the primary. */
  public Path getStandbyDirectory(int groupId) {
    return path.resolve("standby").resolve(Integer.toString(groupId));
  }

  public List<Integer> listStandbyGroupIds() throws IOException {
    return listGroupIds(path.resolve("standby"));
  }

  private static List<Integer> listGroupIds(Path groups) throws IOException {
    return Files.notExists(groups)
        ? List.of()
        : MoreFiles.listFiles(groups).stream()
            .filter(Files::isDirectory)
            .flatMap(group -> Stream.ofNullable(Ints.tryParse(group.toFile().getName())))
            .toList();
  }

  /** Returns the stored node file or, for a directory without data, one with a new node ID. */
  public NodeFile loadNodeFile() throws IOException {
    for (ChecksummedFile file : nodeFiles) {
      try {
        byte[] content = file.loadContent();
        if (content != null) {
          return NodeFile.parseFrom(content);
        }
      } catch (CorruptDataException e) {
        LOG.warn(e.getMessage());
      }
    }
    if (Files.exists(getLogDirectory()) || Files.exists(path.resolve("groups"))) {
      throw new IOException(
          ("The data directory %s has replica data, but no valid file \"node\" or \"node.copy\"."
                  + " Restore one, or start with an empty directory to copy the data from the other nodes")
              .formatted(path));
    }
    return NodeFile.newBuilder().setNodeId(new SecureRandom().nextLong(1, Long.MAX_VALUE)).build();
  }

  /**
   * Empties the directory if its node is banned. The node files go last, so a repetition ends it.
   */
  public void clearIfBanned() throws IOException {
    NodeFile file = loadNodeFile();
    if (!ClusterMaps.listBannedIds(file.getClusterMap()).contains(file.getNodeId())) {
      return;
    }
    LOG.info(
        "Node {} was removed from the cluster; deleting its data to join as a new node",
        ClusterMaps.formatNodeId(file.getNodeId()));
    List<Path> lastPaths = List.of(path.resolve("node.copy"), path.resolve("node"));
    for (Path entry : MoreFiles.listFiles(path)) {
      if (!lastPaths.contains(entry) && !entry.equals(path.resolve("lock"))) {
        MoreFiles.deleteRecursively(entry, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    for (Path entry : lastPaths) {
      try (FileChannel directory = FileChannel.open(path)) {
        directory.force(true);
      }
      Files.deleteIfExists(entry);
    }
  }

  public synchronized void saveNodeFile(NodeFile nodeFile) {
    savedContent = nodeFile.toByteArray();
    nodeFiles.forEach(file -> file.saveContent(savedContent));
  }

  /** Rewrites and describes each copy that no longer holds what was saved last. */
  public synchronized List<String> repairNodeFiles() {
    List<ChecksummedFile> damagedFiles = nodeFiles.stream().filter(this::isDamaged).toList();
    damagedFiles.forEach(file -> file.saveContent(savedContent));
    return damagedFiles.stream().map(file -> file + " is corrupt or missing").toList();
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
    OPEN_PATHS.remove(path);
  }

  private boolean isDamaged(ChecksummedFile file) {
    try {
      return !Arrays.equals(file.loadContent(/* uncached= */ true), savedContent);
    } catch (CorruptDataException | UncheckedIOException e) {
      return true;
    }
  }
}
