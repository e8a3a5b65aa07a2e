package io.pinlog.benchmarks.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Options that attach async-profiler to local JVMs for one interval, which excludes the warm-up.
 */
public final class Profiler {
  @Option(
      names = "--profiler",
      paramLabel = "FILE",
      description = "The path of libasyncProfiler.so. Profiles the measured interval.")
  private @Nullable Path library;

  @Option(
      names = "--profiler-options",
      description = "The arguments of async-profiler's start command.")
  private String startOptions = "event=ctimer,interval=4ms,threads";

  @Option(names = "--profile-dir", description = "Receives NAME.collapsed for each process.")
  private Path outputDirectory = Path.of("target", "profiles");

  /** Does nothing without {@code --profiler}. */
  public void startProfiles(Map<String, ProcessHandle> processesByName) {
    sendCommands(processesByName, _ -> "start," + startOptions);
  }

  public void stopProfiles(Map<String, ProcessHandle> processesByName) {
    sendCommands(
        processesByName,
        name ->
            "stop,collapsed,file=" + outputDirectory.toAbsolutePath().resolve(name + ".collapsed"));
  }

  /** Names this process, and each of {@code stores} and its worker. */
  public static Map<String, ProcessHandle> nameProcesses(List<ProcessHandle> stores) {
    Map<String, ProcessHandle> processesByName = new LinkedHashMap<>();
    processesByName.put("generator", ProcessHandle.current());
    for (int index = 0; index < stores.size(); index++) {
      int nodeNumber = index + 1;
      processesByName.put("store-" + nodeNumber, stores.get(index));
      stores
          .get(index)
          .children()
          .forEach(worker -> processesByName.put("worker-" + nodeNumber, worker));
    }
    return processesByName;
  }

  private void sendCommands(
      Map<String, ProcessHandle> processesByName, UnaryOperator<String> createCommand) {
    if (library == null) {
      return;
    }
    String libraryPath = library.toAbsolutePath().toString();
    try {
      Files.createDirectories(outputDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    processesByName.entrySet().parallelStream()
        .forEach(
            entry ->
                Commands.runJcmd(
                    entry.getValue(),
                    "JVMTI.agent_load",
                    libraryPath,
                    "\"" + createCommand.apply(entry.getKey()) + "\""));
  }
}
