package io.pinlog.cli.warmup;

import com.google.common.collect.Lists;
import io.pinlog.api.JvmOptions;
import java.io.IOException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles the methods that the JVM cache was trained on, before a process does any work. Under a
 * backlog, the compiler would share the CPU with every thread that interprets those methods, and
 * finish many seconds later (journal/precompilation.md).
 *
 * <p>With {@code -XX:+AOTCompileEagerly}, the JVM queues a trained method once its classes are
 * initialized, so this class only initializes classes and waits.
 */
public final class Precompiler {
  private static final Logger LOG = LoggerFactory.getLogger(Precompiler.class);

  /** The compiler scans its whole queue for each method, so the queue must stay short. */
  private static final int BATCH_CLASS_COUNT = 100;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** A batch takes about 0.1 s. A slow machine must wait too, or its queue would take minutes. */
  private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(10);

  // Neither matches a hidden class, which has no name to be loaded by.
  private static final Pattern INITIALIZED_CLASS = Pattern.compile("Initializing '([\\w$/]+)'");
  private static final Pattern COMPILED_CLASS = Pattern.compile(" ([\\w$.]+)::");

  /** Only the training's own clients use these. */
  private static final List<String> TRAINING_PREFIXES =
      List.of("io.pinlog.local.", "java.net.http.", "jdk.internal.net.http.", "picocli.");

  /** A kind of process. The training runs the code of both in one JVM. */
  public enum Role {
    STORE("io.pinlog.(worker|engine|sdk)|org.objectweb"),
    WORKER(
        "io.pinlog.(server|core|raft|storage|importer)|io.micrometer|io.prometheus"
            + "|io.netty.(channel.(epoll|unix)|handler.codec.http\\.)|io.grpc.*Server"),
    STORE_AND_WORKER("$");

    private final Pattern unusedPrefix;

    Role(String unusedPrefix) {
      this.unusedPrefix = Pattern.compile(unusedPrefix);
    }
  }

  private static volatile boolean precompiled;

  private Precompiler() {}

  /** Returns whether this process has compiled the trained methods. */
  public static boolean hasPrecompiled() {
    return precompiled;
  }

  /**
   * Blocks, unless there is no cache. Call it before other threads start: two threads that
   * initialize a cycle of classes can deadlock.
   */
  public static void compileTrainedMethods(Role role) throws InterruptedException {
    Optional<Path> listFile =
        JvmOptions.findCacheFile()
            .filter(JvmOptions::isCacheComplete)
            .map(JvmOptions::getClassListFile);
    if (listFile.isEmpty()) {
      return;
    }
    long startNanos = System.nanoTime();
    CompilerThreads compilers = new CompilerThreads();
    try {
      List<String> classNames = new ArrayList<>(Files.readAllLines(listFile.get()));
      classNames.removeIf(name -> role.unusedPrefix.matcher(name).lookingAt());
      for (List<String> batch : Lists.partition(classNames, BATCH_CLASS_COUNT)) {
        for (String className : batch) {
          Class.forName(className);
        }
        compilers.findNewThreads();
        long batchStartNanos = System.nanoTime();
        while (compilers.isFirstTierBusy()
            && System.nanoTime() - batchStartNanos < BATCH_TIMEOUT.toNanos()) {
          Thread.sleep(POLL_INTERVAL);
        }
      }
      precompiled = true;
      LOG.info(
          "Precompiled {} classes of role {} in {} ms",
          classNames.size(),
          role,
          (System.nanoTime() - startNanos) / 1_000_000);
    } catch (IOException | ClassNotFoundException e) {
      LOG.warn(
          "Cannot precompile from {}; run `pinlog optimize`: {}", listFile.get(), e.toString());
    }
  }

  /** Returns the JVM option with which the training writes the input of {@link #listClasses}. */
  static String createLogOption(Path logFile) {
    return "-Xlog:class+init=info,jit+compilation=debug:file=\"%s\":none:filecount=0"
        .formatted(logFile);
  }

  /**
   * Returns Pinlog's classes and those with a compiled method, in the order of their
   * initialization. The classes of releases, and of the JDK's other modules than java.base, are
   * omitted.
   */
  static List<String> listClasses(Path logFile) throws IOException {
    Set<String> initialized = new LinkedHashSet<>();
    Set<String> compiled = new HashSet<>();
    for (String line : Files.readAllLines(logFile, StandardCharsets.ISO_8859_1)) {
      INITIALIZED_CLASS
          .matcher(line)
          .results()
          .forEach(match -> initialized.add(match.group(1).replace('/', '.')));
      COMPILED_CLASS.matcher(line).results().forEach(match -> compiled.add(match.group(1)));
    }
    return initialized.stream()
        .filter(name -> compiled.contains(name) || name.startsWith("io.pinlog."))
        .filter(name -> TRAINING_PREFIXES.stream().noneMatch(name::startsWith))
        .filter(Precompiler::canInitializeAlone)
        .toList();
  }

  /**
   * Outside java.base, a class of the JDK may need a native library that only another class loads.
   * A failed initialization is permanent, so it cannot be ignored.
   */
  private static boolean canInitializeAlone(String className) {
    URL location = ClassLoader.getSystemResource(className.replace('.', '/') + ".class");
    return location != null
        && (!location.getProtocol().equals("jrt") || location.getPath().startsWith("/java.base/"));
  }
}
