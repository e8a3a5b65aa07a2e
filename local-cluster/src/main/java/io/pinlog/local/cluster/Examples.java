package io.pinlog.local.cluster;

import java.nio.file.Files;
import java.nio.file.Path;

/** Locates the example releases. */
public final class Examples {
  private static final String DIRECTORY_PROPERTY = "pinlog.examples";
  private static final String DIRECTORY = System.getProperty(DIRECTORY_PROPERTY, "examples");

  private Examples() {}

  /** Returns the JVM option with which a child process finds the same examples. */
  public static String createJavaOption() {
    return "-D" + DIRECTORY_PROPERTY + "=" + DIRECTORY;
  }

  /** Returns the JAR of a release such as {@code counter-v1}. */
  public static Path getReleaseJar(String name) {
    Path jar = Path.of(DIRECTORY, name + ".jar");
    if (!Files.exists(jar)) {
      throw new IllegalStateException("Example release " + jar + " does not exist");
    }
    return jar;
  }
}
