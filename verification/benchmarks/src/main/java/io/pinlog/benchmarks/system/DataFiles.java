package io.pinlog.benchmarks.system;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import io.pinlog.storage.PageCache;
import java.io.File;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Operations on all files of a directory, which a running node may delete at any time. */
public final class DataFiles {
  private DataFiles() {}

  public static long sumFileSizes(Path directory) {
    return listFiles(directory).mapToLong(File::length).sum();
  }

  /** Drops the files' pages from the page cache, except dirty and mapped ones. */
  public static void evictPages(Path directory) {
    listFiles(directory).map(File::toPath).forEach(PageCache::evictFile);
  }

  private static Stream<File> listFiles(Path directory) {
    // Unlike Files.walk, this traversal tolerates concurrent deletions.
    return Streams.stream(Files.fileTraverser().breadthFirst(directory.toFile()))
        .filter(File::isFile);
  }
}
