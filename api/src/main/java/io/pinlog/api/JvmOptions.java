package io.pinlog.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The JVM options of the processes that Pinlog starts. The launcher reads the same files,
 * scripts/lib/*.options, which the build copies beside this class.
 */
public final class JvmOptions {
  /** The system property that limits a node's warm-up. 0 disables it. */
  public static final String WARM_UP_SECONDS_PROPERTY = "pinlog.warmUp.maxSeconds";

  /**
   * The system property with the path of the JVM's ahead-of-time cache. The launcher names that
   * file after the JARs and the JDK, so an outdated cache is never used.
   */
  public static final String CACHE_FILE_PROPERTY = "pinlog.aot.cache";

  /** The JDK's replacement of name resolution. A child process must resolve the same names. */
  public static final String HOSTS_FILE_PROPERTY = "jdk.net.hosts.file";

  private JvmOptions() {}

  /** Returns the {@code java} executable of this process, with the options of every process. */
  public static List<String> createJavaCommand() {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(readOptions("common"));
    Optional.ofNullable(System.getProperty(HOSTS_FILE_PROPERTY))
        .ifPresent(file -> command.add("-D" + HOSTS_FILE_PROPERTY + "=" + file));
    findCacheFile()
        .filter(JvmOptions::isCacheComplete)
        .ifPresent(
            file ->
                command.addAll(
                    List.of(
                        "-XX:AOTCache=" + file,
                        "-Xlog:aot=off",
                        "-D" + CACHE_FILE_PROPERTY + "=" + file)));
    return command;
  }

  /** Returns the additional options of stores and workers. */
  public static List<String> readNodeOptions() {
    List<String> options = new ArrayList<>(readOptions("node"));
    if (Runtime.getRuntime().availableProcessors() == 1) {
      options.addAll(readOptions("one-core"));
    }
    return options;
  }

  /** Returns the options that workers have in addition to {@link #readNodeOptions}. */
  public static List<String> readWorkerOptions() {
    return readOptions("worker");
  }

  /** Returns the path of the cache, which may not exist yet, if the launcher has set one. */
  public static Optional<Path> findCacheFile() {
    return Optional.ofNullable(System.getProperty(CACHE_FILE_PROPERTY)).map(Path::of);
  }

  /** Returns the file with the classes that a node precompiles, one per line. */
  public static Path getClassListFile(Path cacheFile) {
    return Path.of(cacheFile + ".classes");
  }

  /**
   * Without its class list, a cache would queue all trained methods at once, which takes minutes.
   */
  public static boolean isCacheComplete(Path cacheFile) {
    return Files.exists(cacheFile) && Files.exists(getClassListFile(cacheFile));
  }

  private static List<String> readOptions(String name) {
    try {
      return Resources.readLines(Resources.getResource(JvmOptions.class, name + ".options"), UTF_8)
          .stream()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
