package io.pinlog.systemtests;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Copies the directories of stopped nodes, as a disk snapshot does. */
public final class DirectoryCopies {
  private DirectoryCopies() {}

  public static void copyDirectory(Path source, Path target) throws IOException {
    for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }
}
