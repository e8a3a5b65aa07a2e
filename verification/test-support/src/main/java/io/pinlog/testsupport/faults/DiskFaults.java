package io.pinlog.testsupport.faults;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import io.pinlog.local.cluster.LocalNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damages the data directory of a node, which must not be running unless stated otherwise. */
public final class DiskFaults {
  private static final int BLOCK_BYTES = 4_096;

  private enum Corruption {
    FLIP_BIT,
    ZERO_BLOCK,
    TRUNCATE,
    DELETE
  }

  private DiskFaults() {}

  /** Also deletes the saved copy, whose node ID the cluster retires. */
  public static void wipeDirectory(LocalNode node) throws IOException {
    deleteIfPresent(node.getDataDirectory());
    deleteIfPresent(getCopyDirectory(node));
  }

  public static boolean hasCopy(LocalNode node) {
    return Files.exists(getCopyDirectory(node));
  }

  static boolean hasGroup(LocalNode node, int groupId) {
    return Files.exists(node.getDataDirectory().resolve("groups", Integer.toString(groupId)));
  }

  /** Copies the data directory of a stopped or paused node. */
  public static void saveCopy(LocalNode node) throws IOException {
    replaceDirectory(node.getDataDirectory(), getCopyDirectory(node));
  }

  public static void restoreCopy(LocalNode node) throws IOException {
    replaceDirectory(getCopyDirectory(node), node.getDataDirectory());
  }

  /** Damages one file each of the log, the stores and the releases, and describes the damage. */
  public static String corruptFiles(LocalNode node, RandomGenerator random) throws IOException {
    List<String> descriptions = new ArrayList<>();
    for (String directory : List.of("wal", "groups", "releases")) {
      List<Path> files =
          listTree(node.getDataDirectory().resolve(directory)).stream()
              .filter(DiskFaults::holdsData)
              .toList();
      if (!files.isEmpty()) {
        Path file = files.get(random.nextInt(files.size()));
        descriptions.add(
            corruptFile(file, random) + " of " + node.getDataDirectory().relativize(file));
      }
    }
    return String.join(", ", descriptions);
  }

  /** Flips a bit in a store of a running node, and describes the damage. */
  static String corruptLargestRun(LocalNode node, int groupId, RandomGenerator random)
      throws IOException {
    Path directory = node.getDataDirectory().resolve("groups", Integer.toString(groupId));
    Optional<Path> run =
        MoreFiles.listFiles(directory).stream()
            .filter(path -> holdsData(path) && path.toString().endsWith(".run"))
            .max(Comparator.comparingLong(path -> path.toFile().length()));
    if (run.isEmpty()) {
      return "no run to damage";
    }
    try (FileChannel file = FileChannel.open(run.get(), READ, WRITE)) {
      long offset = random.nextLong(file.size());
      ByteBuffer content = ByteBuffer.allocate(1);
      file.read(content, offset);
      file.write(content.put(0, (byte) (content.get(0) ^ 1)).rewind(), offset);
      file.force(/* metaData= */ false);
      return "FLIP_BIT at offset %d of %s"
          .formatted(offset, node.getDataDirectory().relativize(run.get()));
    } catch (NoSuchFileException e) {
      return corruptLargestRun(node, groupId, random); // A merge has replaced the run.
    }
  }

  private static boolean holdsData(Path path) {
    return Files.isRegularFile(path)
        && path.toFile().length() > 0
        && !path.getFileName().toString().matches("corrupt-.*|.*\\.(corrupt|index)");
  }

  private static String corruptFile(Path path, RandomGenerator random) throws IOException {
    Corruption corruption = Corruption.values()[random.nextInt(Corruption.values().length)];
    byte[] content = Files.readAllBytes(path);
    // Damage to the zeros at the end of a preallocated file would test nothing.
    int usedLength = content.length;
    while (usedLength > 1 && content[usedLength - 1] == 0) {
      usedLength--;
    }
    int offset = random.nextInt(usedLength);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      switch (corruption) {
        case FLIP_BIT -> file.write(content[offset] ^ (1 << random.nextInt(Byte.SIZE)));
        case ZERO_BLOCK -> file.write(new byte[Math.min(BLOCK_BYTES, usedLength - offset)]);
        case TRUNCATE -> file.setLength(offset);
        case DELETE -> Files.delete(path);
      }
    }
    return corruption + " at offset " + offset;
  }

  private static Path getCopyDirectory(LocalNode node) {
    return Path.of(node.getDataDirectory() + ".copy");
  }

  private static void replaceDirectory(Path source, Path destination) throws IOException {
    deleteIfPresent(destination);
    for (Path path : listTree(source)) {
      Files.copy(path, destination.resolve(source.relativize(path)));
    }
  }

  private static List<Path> listTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    }
  }

  private static void deleteIfPresent(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory);
    }
  }
}
