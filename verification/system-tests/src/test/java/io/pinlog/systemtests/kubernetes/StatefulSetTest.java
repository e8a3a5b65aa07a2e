package io.pinlog.systemtests.kubernetes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.MoreFiles;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.FreePorts;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Lints and renders the Helm chart, and runs its pods as a StatefulSet's controller would. */
final class StatefulSetTest {
  private static final String CHART =
      Path.of(System.getProperty("pinlog.root"), "examples/kubernetes/chart").toString();
  private static final String ZONES = "--set=zones={a,b,c}";
  private static final String DOMAIN = "pinlog-nodes.default.svc.cluster.local";
  private static final List<String> FIRST_PODS = List.of("pinlog-a-0", "pinlog-b-0", "pinlog-c-0");
  private static final String ADDED_POD = "pinlog-a-1";

  private final int port = FreePorts.reservePort();
  private Map<String, JsonNode> objectsByName;
  private LocalPods pods;
  private int signalCount;

  @BeforeAll
  static void requireHelm() {
    assumeTrue(Programs.isInstalled("helm"), "helm is not installed");
  }

  @Test
  void chartInitializesOnlyOnRequestAndAtTheInstallation() throws Exception {
    runHelm(0, "lint", "--strict", CHART, ZONES, "--set=initialize=true");
    assertThat(renderChart()).doesNotContainKey("Job/pinlog-init");
    assertThat(renderChart("--set=initialize=true", "--is-upgrade"))
        .doesNotContainKey("Job/pinlog-init");
    assertThat(runHelm(1, "template", CHART, "--set=zones={a,b}")).contains("at least 3 nodes");
  }

  @Test
  void chartChecksTheImageFirstAndSeparatesFailures() throws Exception {
    Map<String, JsonNode> objects = renderChart("--is-upgrade", "--set=image=next");

    JsonNode check = objects.get("Job/pinlog-image-check");
    assertThat(check.at("/metadata/annotations/helm.sh~1hook").asText()).isEqualTo("pre-upgrade");
    assertThat(check.at("/spec/template/spec/containers/0/image").asText()).isEqualTo("next");
    JsonNode pod = objects.get("StatefulSet/pinlog-a").at("/spec/template/spec");
    assertThat(pod.at("/affinity/podAntiAffinity").findValuesAsText("topologyKey"))
        .containsExactly("kubernetes.io/hostname");
    for (String probe : List.of("startupProbe", "livenessProbe")) {
      assertThat(pod.at("/containers/0/" + probe + "/terminationGracePeriodSeconds").asInt())
          .isEqualTo(30);
    }
  }

  @Test
  void clusterKeepsItsDataThroughAnUpdateAndScaling(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    objectsByName = renderChart("--set=initialize=true");
    try (LocalPods started = new LocalPods(directory, createSecret(directory), DOMAIN)) {
      pods = started;
      FIRST_PODS.forEach(this::startNode);
      FIRST_PODS.forEach(name -> waitForProbe(name, "startupProbe"));
      assertThat(pods.passesProbe("pinlog-a-0", "readinessProbe")).isFalse();
      pods.startPod(objectsByName.get("Job/pinlog-init"), "init")
          .awaitResult(LocalPods.TIMEOUT)
          .requireSuccess();
      FIRST_PODS.forEach(name -> waitForProbe(name, "readinessProbe"));
      runCommand("deploy", Examples.getReleaseJar("counter-v1").toString());
      incrementCounter();

      updateZonesConcurrently();
      incrementCounter();

      startNode(ADDED_POD);
      String firstId = waitForAddedNode();
      runCommand("cluster", "remove", ADDED_POD + "." + DOMAIN + ":" + port);
      assertThat(
              Polling.waitUntil(
                  () -> !pods.passesProbe(ADDED_POD, "readinessProbe"), LocalPods.TIMEOUT))
          .isTrue();
      pods.deletePod(ADDED_POD);
      assertThat(pods.getVolume(ADDED_POD, "data").resolve("node/node")).exists();
      startNode(ADDED_POD);
      assertThat(waitForAddedNode()).isNotEqualTo(firstId);
      incrementCounter();
    }
  }

  /** Each zone's controller deletes its pod at once, and no two of them may be down together. */
  private void updateZonesConcurrently() {
    List<String> stoppedPods = new ArrayList<>();
    List<CompletableFuture<Void>> updates = new ArrayList<>();
    for (String name : FIRST_PODS) {
      Runnable update =
          () -> {
            pods.deletePod(name).requireSuccess();
            synchronized (stoppedPods) {
              assertThat(stoppedPods).isEmpty();
              stoppedPods.add(name);
            }
            startNode(name);
            waitForProbe(name, "startupProbe");
            synchronized (stoppedPods) {
              stoppedPods.remove(name);
            }
            waitForProbe(name, "readinessProbe");
          };
      updates.add(CompletableFuture.runAsync(update, Thread::startVirtualThread));
    }
    updates.forEach(CompletableFuture::join);
  }

  private void startNode(String name) {
    pods.startPod(objectsByName.get("StatefulSet/" + name.replaceFirst("-[0-9]+$", "")), name);
  }

  private void waitForProbe(String name, String probe) {
    assertThat(Polling.waitUntil(() -> pods.passesProbe(name, probe), LocalPods.TIMEOUT))
        .as("%s of %s", probe, name)
        .isTrue();
  }

  /** Returns the node's ID. */
  private String waitForAddedNode() {
    waitForProbe(ADDED_POD, "readinessProbe");
    return runCommand("cluster", "status", "--json").parseJson().findParents("nodeId").stream()
        .filter(node -> node.path("address").asText().startsWith(ADDED_POD))
        .map(node -> node.path("nodeId").asText())
        .findFirst()
        .orElseThrow();
  }

  private void incrementCounter() {
    runCommand("workflow", "signal", "counter/1", "Add", "{\"amount\":1}");
    assertThat(
            runCommand("workflow", "query", "counter/1", "--json")
                .parseJson()
                .at("/state/total")
                .asInt())
        .isEqualTo(++signalCount);
  }

  private CliProcess.Result runCommand(String... arguments) {
    return pods.runCommand(
            "pinlog-a-0",
            Stream.concat(
                    Stream.of(arguments),
                    Stream.of("--token-file=/etc/pinlog/security/admin.token"))
                .toArray(String[]::new))
        .requireSuccess();
  }

  private static Path createSecret(Path directory) throws IOException {
    Path security = directory.resolve("security");
    new CliProcess(
            directory,
            Map.of(),
            "security",
            "init",
            security.toString(),
            "pinlog,pinlog.default.svc")
        .awaitResult(LocalPods.TIMEOUT)
        .requireSuccess();
    Path secret = security.resolve("nodes/pinlog");
    Files.copy(security.resolve("admin.token"), secret.resolve("admin.token"));
    for (Path file : MoreFiles.listFiles(secret)) {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
    }
    return secret;
  }

  /** Returns the objects by {@code KIND/NAME}. */
  private Map<String, JsonNode> renderChart(String... options)
      throws IOException, InterruptedException {
    String[] arguments =
        Stream.concat(
                Stream.of(
                    "template",
                    "pinlog",
                    CHART,
                    "--namespace=default",
                    ZONES,
                    "--set=port=" + port),
                Stream.of(options))
            .toArray(String[]::new);
    return new YAMLMapper()
        .readerFor(JsonNode.class).<JsonNode>readValues(runHelm(0, arguments)).readAll().stream()
            .filter(object -> object.has("kind"))
            .collect(
                Collectors.toMap(
                    object ->
                        object.path("kind").asText() + "/" + object.at("/metadata/name").asText(),
                    object -> object));
  }

  private static String runHelm(int expectedExitCode, String... arguments)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(Stream.concat(Stream.of("helm"), Stream.of(arguments)).toList())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s", output).isEqualTo(expectedExitCode);
    return output;
  }
}
