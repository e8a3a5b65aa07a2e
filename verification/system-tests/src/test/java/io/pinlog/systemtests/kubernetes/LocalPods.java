package io.pinlog.systemtests.kubernetes;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.NodeHttp;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Runs pod templates as local processes. Each start gets a new loopback address, a hosts file takes
 * the part of the headless Service, and a directory that of each volume. Thread-safe.
 */
final class LocalPods implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(4);

  private record Pod(JsonNode container, String address, CliProcess process) {}

  private final Path directory;
  private final Path secretDirectory;
  private final String domain;
  private final Map<String, Pod> podsByName = new ConcurrentHashMap<>();
  private final Map<String, String> addressesByName = new HashMap<>();
  private int startCount;

  LocalPods(Path directory, Path secretDirectory, String domain) {
    this.directory = directory;
    this.secretDirectory = secretDirectory;
    this.domain = domain;
  }

  /** {@code workload} is a StatefulSet or a Job. */
  synchronized CliProcess startPod(JsonNode workload, String name) {
    JsonNode container = workload.at("/spec/template/spec/containers/0");
    String address = "127.0.1." + ++startCount;
    addressesByName.put(name, address);
    writeHostsFile();
    CliProcess process =
        startProcess(
            name, container, address, container.path("args").valueStream().map(JsonNode::asText));
    podsByName.put(name, new Pod(container, address, process));
    return process;
  }

  /** Runs the preStop hook, and then sends SIGTERM. Returns the hook's result. */
  CliProcess.Result deletePod(String name) {
    Pod pod = podsByName.get(name);
    String script = pod.container().at("/lifecycle/preStop/exec/command/2").asText();
    CliProcess.Result hook =
        runCommand(name, Splitter.on(' ').splitToStream(script).skip(1).toArray(String[]::new));
    pod.process().getHandle().destroy();
    pod.process().awaitResult(TIMEOUT);
    podsByName.remove(name);
    return hook;
  }

  /** Like {@code kubectl exec NAME -- pinlog ARGUMENTS}. */
  CliProcess.Result runCommand(String name, String... arguments) {
    Pod pod = podsByName.get(name);
    return startProcess(name, pod.container(), pod.address(), Stream.of(arguments))
        .awaitResult(TIMEOUT);
  }

  boolean passesProbe(String name, String probe) {
    Pod pod = podsByName.get(name);
    try {
      NodeHttp.fetchText(
          pod.address() + ":" + pod.container().at("/ports/0/containerPort").asInt(),
          pod.container().at("/" + probe + "/httpGet/path").asText());
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  Path getVolume(String podName, String volumeName) {
    return directory.resolve(volumeName + "-" + podName);
  }

  @Override
  public void close() {
    podsByName.values().forEach(pod -> pod.process().close());
  }

  private CliProcess startProcess(
      String name, JsonNode container, String address, Stream<String> arguments) {
    Map<String, String> environment = new HashMap<>();
    for (JsonNode variable : container.path("env")) {
      environment.put(
          variable.path("name").asText(),
          variable.has("value")
              ? resolvePaths(name, container, variable.path("value").asText())
              : name);
    }
    List<String> javaOptions =
        List.of(
            "-Xmx384m",
            "-XX:TieredStopAtLevel=1",
            "-XX:ActiveProcessorCount=2",
            "-Dpinlog.warmUp.maxSeconds=0",
            "-Djdk.net.hosts.file=" + directory.resolve("hosts"));
    environment.put("PINLOG_WORKER_JAVA_OPTIONS", String.join(" ", javaOptions));
    return new CliProcess(
        directory,
        environment,
        javaOptions,
        arguments
            .map(
                argument ->
                    argument
                        .replaceAll("\\$\\(POD_NAME\\)|\\$POD_NAME", name)
                        .replace("0.0.0.0", address))
            .map(argument -> resolvePaths(name, container, argument))
            .toArray(String[]::new));
  }

  private String resolvePaths(String name, JsonNode container, String text) {
    String resolved = text;
    for (JsonNode mount : container.path("volumeMounts")) {
      String volumeName = mount.path("name").asText();
      Path volume = volumeName.equals("security") ? secretDirectory : getVolume(name, volumeName);
      volume.toFile().mkdirs();
      resolved = resolved.replace(mount.path("mountPath").asText(), volume.toString());
    }
    return resolved;
  }

  private void writeHostsFile() {
    StringBuilder hosts = new StringBuilder("127.0.0.1 localhost\n");
    addressesByName.forEach(
        (name, address) -> hosts.append("%s %s.%s\n".formatted(address, name, domain)));
    try {
      Files.move(
          Files.writeString(directory.resolve("hosts.new"), hosts),
          directory.resolve("hosts"),
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
