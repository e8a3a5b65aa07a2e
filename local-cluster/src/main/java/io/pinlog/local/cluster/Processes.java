package io.pinlog.local.cluster;

import io.pinlog.api.JvmOptions;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Starts and signals Pinlog processes. */
public final class Processes {
  static final String MAIN_CLASS = "io.pinlog.cli.Main";

  private Processes() {}

  /** Returns the command that runs {@code pinlog} with this process's JVM and class path. */
  public static List<String> createPinlogCommand(List<String> javaOptions, List<String> arguments) {
    List<String> command = new ArrayList<>(JvmOptions.createJavaCommand());
    command.addAll(javaOptions);
    command.add("-cp");
    command.add(getClassPath());
    command.add(MAIN_CLASS);
    command.addAll(arguments);
    return command;
  }

  /** Sends a signal such as STOP or CONT. A process that has exited is ignored. */
  public static void sendSignal(ProcessHandle process, String signalName) {
    if (!process.isAlive()) {
      return;
    }
    try {
      new ProcessBuilder(
              "sh", "-c", "kill -s \"$0\" \"$1\"", signalName, Long.toString(process.pid()))
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Unlike {@link ProcessHandle#isAlive}, false for a process that has exited but is not reaped.
   */
  public static boolean isRunning(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return process.isAlive()
          && !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    } catch (IOException e) {
      return false;
    }
  }

  /** Waits for the process to exit, and kills it after {@code timeout}. */
  public static void awaitExit(ProcessHandle process, Duration timeout) {
    while (!Polling.waitUntil(() -> !isRunning(process), timeout)) {
      process.destroyForcibly();
    }
  }

  /** Returns the whole command line, which {@link ProcessHandle#info} truncates at 4 KiB. */
  static List<String> readCommandLine(ProcessHandle process) {
    try {
      return List.of(Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")).split("\0"));
    } catch (IOException e) {
      return List.of();
    }
  }

  /** The launchers pass their class path unexpanded, which keeps command lines short. */
  private static String getClassPath() {
    String classPath =
        System.getProperty("pinlog.class.path", System.getProperty("java.class.path"));
    return Arrays.stream(classPath.split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
