package io.pinlog.harness.cluster;

import java.nio.file.Files;
import java.nio.file.Path;

/** Locates the example releases. */
public final class Examples {
  private Examples() {}

  /** Returns the JAR of a release such as {@code counter-v1}. */
  public static Path getReleaseJar(String name) {
    Path jar = Path.of(System.getProperty("pinlog.examples", "examples"), name + ".jar");
    if (!Files.exists(jar)) {
      throw new IllegalStateException("Example release " + jar + " does not exist");
    }
    return jar;
  }
}
