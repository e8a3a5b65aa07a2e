package io.pinlog.harness.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The JVM's ahead-of-time cache of linked classes and method profiles. The launcher names its file
 * after the JARs and the JDK, so an outdated cache is never used (scripts/lib/run-java.sh).
 */
public final class AotCache {
  private static final String FILE_PROPERTY = "pinlog.aot.cache";

  private AotCache() {}

  /** Returns the path of the cache, which may not exist yet. */
  public static Path getFile() {
    String file = System.getProperty(FILE_PROPERTY);
    if (file == null) {
      throw new IllegalStateException("Expected the launcher to set " + FILE_PROPERTY);
    }
    return Path.of(file);
  }

  /** Returns the JVM options that make a child process use the cache, if it exists. */
  public static List<String> createJavaOptions() {
    String file = System.getProperty(FILE_PROPERTY);
    return file == null || !Files.exists(Path.of(file))
        ? List.of()
        : List.of("-XX:AOTCache=" + file, "-Xlog:aot=off", "-D" + FILE_PROPERTY + "=" + file);
  }
}
