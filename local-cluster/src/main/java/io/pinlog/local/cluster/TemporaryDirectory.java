package io.pinlog.local.cluster;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The directory of one run. Its subdirectories hold data, and its own files are logs. */
public final class TemporaryDirectory implements AutoCloseable {
  private final Path path;
  private boolean succeeded;

  public TemporaryDirectory(Path parentDirectory, String prefix) throws IOException {
    path =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), prefix)
            .toAbsolutePath();
  }

  public Path getPath() {
    return path;
  }

  public void markSucceeded() {
    succeeded = true;
  }

  /** Deletes the data, and the logs too if the run succeeded. */
  @Override
  public void close() throws IOException {
    if (succeeded) {
      MoreFiles.deleteRecursively(path);
      return;
    }
    for (Path child : MoreFiles.listFiles(path)) {
      if (Files.isDirectory(child)) {
        MoreFiles.deleteRecursively(child);
      }
    }
    System.err.println("The logs are in " + path);
  }
}
