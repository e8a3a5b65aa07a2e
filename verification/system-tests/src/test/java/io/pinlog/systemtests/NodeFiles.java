package io.pinlog.systemtests;

import io.pinlog.local.cluster.LocalNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds and damages the files in a node's data directory. */
public final class NodeFiles {
  private NodeFiles() {}

  /** Inverts one byte in place, so that the node's open descriptors see it. */
  public static Path corruptFile(LocalNode node, String directory, String suffix)
      throws IOException {
    Path path = findLargestFile(node, directory, suffix).orElseThrow();
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      long offset = Math.min(100, file.length() - 1);
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(~value);
    }
    return path;
  }

  public static Optional<Path> findLargestFile(LocalNode node, String directory, String suffix)
      throws IOException {
    try (Stream<Path> files = Files.walk(node.getDataDirectory().resolve(directory))) {
      return files
          .filter(file -> file.toString().endsWith(suffix))
          .max(Comparator.comparingLong(file -> file.toFile().length()));
    }
  }
}
