package io.pinlog.local.cluster;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of a local cluster: a store process and its worker child. Methods block. */
public final class LocalNode {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final int HEALTH_TIMEOUT_MS = 2_000;

  private final String address;
  private final Path dataDirectory;
  private final List<String> command;
  private final Map<String, String> environment;
  private volatile @Nullable ProcessHandle store;
  private @Nullable Path buildDirectory;
  private boolean closed;

  LocalNode(
      String address, Path dataDirectory, List<String> command, Map<String, String> environment) {
    this.address = address;
    this.dataDirectory = dataDirectory;
    this.command = List.copyOf(command);
    this.environment = Map.copyOf(environment);
  }

  /** Returns a stopped node with the same command, except for its address and directory. */
  LocalNode createCopy(String newAddress, Path newDataDirectory) {
    List<String> newCommand = new ArrayList<>(command);
    newCommand.set(command.indexOf("--data-dir") + 1, newDataDirectory.toString());
    newCommand.set(command.indexOf("--listen") + 1, newAddress);
    newCommand.set(command.indexOf("--advertise") + 1, newAddress);
    return new LocalNode(newAddress, newDataDirectory, newCommand, environment);
  }

  public String getAddress() {
    return address;
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  public List<String> getCommand() {
    return command;
  }

  /** The log is beside the data directory, so it survives a wipe. */
  public Path getLogFile() {
    return dataDirectory.resolveSibling(dataDirectory.getFileName() + ".log");
  }

  public String readLogTail(int lineCount) {
    try {
      List<String> lines = Files.readAllLines(getLogFile());
      return String.join("\n", lines.subList(Math.max(0, lines.size() - lineCount), lines.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Optional<ProcessHandle> findStoreProcess() {
    return Optional.ofNullable(store).filter(Processes::isRunning);
  }

  public Optional<ProcessHandle> findWorkerProcess() {
    return findStoreProcess()
        .flatMap(process -> process.children().filter(Processes::isRunning).findFirst());
  }

  /** Returns the running processes, the store first. */
  public List<ProcessHandle> listProcesses() {
    return Stream.concat(findStoreProcess().stream(), findWorkerProcess().stream()).toList();
  }

  public boolean isRunning() {
    return findStoreProcess().isPresent();
  }

  public boolean isReady() {
    return checkHealth("ready");
  }

  public boolean isLive() {
    return checkHealth("live");
  }

  /**
   * Makes later starts use a {@code NextBuild} or an unpacked release; null restores this build.
   */
  public synchronized void setBuildDirectory(@Nullable Path buildDirectory) {
    this.buildDirectory = buildDirectory;
  }

  /** Starts the store process unless it is running. Does not wait for readiness. */
  public void start() {
    start(List.of());
  }

  /** Like {@link #start()}, with JVM options that apply to this start only. */
  public synchronized void start(List<String> javaOptions) {
    if (closed) {
      throw new IllegalStateException("Cannot start node " + address + ": its cluster is closed");
    }
    if (isRunning()) {
      return;
    }
    // In its own session the node outlives the terminal that started it.
    List<String> detachedCommand = new ArrayList<>(List.of("setsid"));
    detachedCommand.addAll(command);
    if (buildDirectory != null) {
      int classPathIndex = detachedCommand.indexOf("-cp") + 1;
      detachedCommand.set(
          classPathIndex,
          Files.isDirectory(buildDirectory.resolve("lib"))
              ? buildDirectory.toAbsolutePath() + "/lib/*"
              : buildDirectory + File.pathSeparator + detachedCommand.get(classPathIndex));
    }
    detachedCommand.addAll(detachedCommand.indexOf("-cp"), javaOptions);
    ProcessBuilder builder =
        new ProcessBuilder(detachedCommand)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
    builder.environment().putAll(environment);
    try {
      store = builder.start().toHandle();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Shuts the node down gracefully, and kills it if that times out. */
  public void stop() {
    List<ProcessHandle> processes = listProcesses();
    findStoreProcess().ifPresent(ProcessHandle::destroy);
    resume();
    processes.forEach(process -> Processes.awaitExit(process, STOP_TIMEOUT));
  }

  /** Sends SIGKILL to the store and the worker. */
  public void kill() {
    List<ProcessHandle> processes = listProcesses();
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> Processes.awaitExit(process, STOP_TIMEOUT));
  }

  /** Also refuses later starts, which can race with the cluster's shutdown hook. */
  synchronized void killPermanently() {
    closed = true;
    kill();
  }

  /** Sends SIGSTOP to the worker and then to the store. */
  public void pause() {
    listProcesses().reversed().forEach(process -> Processes.sendSignal(process, "STOP"));
  }

  public void resume() {
    listProcesses().reversed().forEach(process -> Processes.sendSignal(process, "CONT"));
  }

  /** Finds the store by its data directory: a recorded PID may be outdated or reused. */
  void attachToRunningStore() {
    List<String> arguments =
        List.of(Processes.MAIN_CLASS, "node", "--data-dir", dataDirectory.toString());
    store =
        ProcessHandle.allProcesses()
            .filter(
                process ->
                    Collections.indexOfSubList(Processes.readCommandLine(process), arguments) >= 0)
            .findFirst()
            .orElse(null);
  }

  private boolean checkHealth(String check) {
    try {
      URI uri = URI.create("http://" + address + "/health/" + check);
      HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(HEALTH_TIMEOUT_MS);
      connection.setReadTimeout(HEALTH_TIMEOUT_MS);
      try {
        return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        connection.disconnect();
      }
    } catch (IOException e) {
      return false;
    }
  }
}
