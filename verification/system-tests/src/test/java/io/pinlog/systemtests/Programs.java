package io.pinlog.systemtests;

import com.google.common.base.Splitter;
import java.nio.file.Files;
import java.nio.file.Path;

/** The external programs without which a test is skipped. */
public final class Programs {
  private Programs() {}

  public static boolean isInstalled(String name) {
    return Splitter.on(':')
        .splitToStream(System.getenv("PATH"))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, name)));
  }
}
