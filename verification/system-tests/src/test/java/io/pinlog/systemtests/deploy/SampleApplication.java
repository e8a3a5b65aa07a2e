package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.MigrationJob;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Builds and drives a small application whose name is also its stream type and projection. */
final class SampleApplication {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final String COMMON_SOURCE =
      """
      import io.pinlog.sdk.*;
      record Add(long amount) {}
      record Total(long value) {}
      """;

  /** Lets a test control logic from outside. The releases exempt it from the determinism scan. */
  private static final String HOST_SOURCE =
      """
      import java.io.File;
      class Host {
        static boolean isFlagSet() {
          return new File("FLAG_FILE").exists();
        }
        static long awaitFlag() {
          new File("FLAG_FILE.awaited").mkdir();
          while (!isFlagSet()) {
            java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
          }
          return 0;
        }
        static long getProcessId() {
          return ProcessHandle.current().pid();
        }
        static long getOffset() {
          return Long.getLong("sample.offset", 0);
        }
      }
      """;

  static final int SNAPSHOT_RECORD_COUNT = 20;
  static final String ORIGINAL = "total + amount";
  static final String REFACTORED = "amount + total";

  final String name;
  private final Path outputDirectory;
  private final WorkflowClient workflows;
  private final DeployClient deploys;

  SampleApplication(ClusterExtension cluster, String name) {
    this.name = name;
    outputDirectory = cluster.getCluster().getDirectory();
    workflows = new WorkflowClient(cluster.getClient().withTimeout(TIMEOUT));
    deploys = new DeployClient(cluster.getClient());
  }

  /** Deploys logic version 1 with the {@link #ORIGINAL} expression. */
  SampleApplication deployOriginal() {
    await(deploys.deployRelease(buildRelease(ORIGINAL)));
    return this;
  }

  /** Omits the schema registry, to which even a refused takeover adds the deployed shapes. */
  ApplicationState readState() {
    return await(deploys.listApplications()).stream()
        .filter(state -> state.getDeployment().getApplication().equals(name))
        .map(state -> state.toBuilder().clearSchemas().build())
        .findFirst()
        .orElseThrow();
  }

  /** Builds a release with only one logic version, which has a migration from any other. */
  Path buildVersion(int version, String totalExpression) {
    return writeJar(formatLogic(version, totalExpression));
  }

  /** Creates or deletes the file that {@code Host.isFlagSet} and {@code Host.awaitFlag} test. */
  void setFlag(boolean set) throws IOException {
    if (set) {
      Files.createFile(getFlagFile());
    } else {
      Files.delete(getFlagFile());
    }
  }

  /** Waits until workflow logic has called {@code Host.awaitFlag}. */
  void waitUntilLogicIsBlocked() {
    assertThat(Polling.waitUntil(() -> Files.exists(Path.of(getFlagFile() + ".awaited")), TIMEOUT))
        .isTrue();
  }

  private Path getFlagFile() {
    return outputDirectory.resolve(name + ".flag");
  }

  long readTotal(String key) {
    return Long.parseLong(
        await(workflows.getWorkflow(name + "/" + key))
            .getState()
            .toStringUtf8()
            .replaceAll("\\D", ""));
  }

  /** Builds a release in which logic version N computes the next total with expression N. */
  Path buildRelease(String... totalExpressions) {
    return writeJar(
        IntStream.range(0, totalExpressions.length)
            .mapToObj(index -> formatLogic(index + 1, totalExpressions[index]))
            .collect(Collectors.joining()));
  }

  /** Builds logic version 1 without its event, so that no digest depends on the total. */
  Path buildReleaseWithoutDecisions(String totalExpression) {
    return buildReleaseWithoutDecisions(1, totalExpression);
  }

  Path buildReleaseWithoutDecisions(int version, String totalExpression) {
    return writeJar(formatLogic(version, totalExpression).replace("context.emitEvent(next);", ""));
  }

  /** Builds logic version 1, whose event has another total than its state. */
  Path buildReleaseWithEvent(String totalExpression, String eventExpression) {
    return writeJar(
        formatLogic(1, totalExpression)
            .replace("emitEvent(next)", "emitEvent(new Total(" + eventExpression + "))"));
  }

  Path buildReleaseWithSignal(String receiverId) {
    return writeJar(
        formatLogic(1, ORIGINAL).replace("emitEvent(", "sendSignal(\"" + receiverId + "\", "));
  }

  /** Builds a release whose projection sums an expression of {@code amount}. */
  Path buildProjectionRelease(int projectionVersion, String expression) {
    return writeJar(
        formatLogic(1, "total + amount") + formatProjection(projectionVersion, expression));
  }

  /** Builds a library whose {@code Arithmetic.addAmount} returns {@code totalExpression}. */
  Path buildLibrary(String totalExpression) {
    return writeFile(ReleaseCompiler.compileRelease(formatLibrary(totalExpression)));
  }

  /** Builds a release of one logic version, which calls the nested {@code lib/arithmetic.jar}. */
  Path buildReleaseWithLibrary(int version) {
    Map<String, byte[]> entries =
        ReleaseCompiler.compileClasses(
            formatLibrary("total + amount"),
            COMMON_SOURCE + formatLogic(version, "Arithmetic.addAmount(total, amount)"));
    entries.put(
        "lib/arithmetic.jar",
        ReleaseCompiler.createJar(Map.of("Arithmetic.class", entries.remove("Arithmetic.class"))));
    return writeFile(ReleaseCompiler.createJar(entries));
  }

  CompletableFuture<SignalResponse> sendAdd(String key, long amount) {
    Payload add =
        Payload.newBuilder()
            .setType("Add")
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8("{\"amount\":" + amount + "}"))
            .build();
    return workflows.sendSignal(name + "/" + key, UUID.randomUUID().toString(), add);
  }

  /** Adds 1 to the streams with the keys 0 to {@code streamCount - 1}. */
  void incrementStreams(int streamCount) {
    IntStream.range(0, streamCount)
        .mapToObj(index -> sendAdd(String.valueOf(index), 1))
        .toList()
        .forEach(Futures::await);
  }

  /** Makes the histories just long enough for a snapshot to be due. */
  void createHistoriesWithSnapshots(int streamCount) {
    for (int index = 0; index < SNAPSHOT_RECORD_COUNT; index++) {
      incrementStreams(streamCount);
    }
  }

  boolean isParked(String key) {
    return await(workflows.getWorkflow(name + "/" + key)).getHead().hasParking();
  }

  private static String formatLibrary(String totalExpression) {
    return "class Arithmetic { static long addAmount(long total, long amount) { return %s; } }"
        .formatted(totalExpression);
  }

  private Path writeJar(String source) {
    Map<String, byte[]> entries =
        ReleaseCompiler.compileClasses(
            COMMON_SOURCE + source, HOST_SOURCE.replace("FLAG_FILE", getFlagFile().toString()));
    entries.put("META-INF/pinlog/deterministic-classes", "Host".getBytes(UTF_8));
    return writeFile(ReleaseCompiler.createJar(entries));
  }

  private Path writeFile(byte[] jar) {
    try {
      return Files.write(Files.createTempFile(outputDirectory, name, ".jar"), jar);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String formatLogic(int version, String totalExpression) {
    return """
      @Workflow(type = "%1$s", version = %2$s, startsOn = Add.class)
      class Version%2$s implements Logic<Total, Add> {
        public Total createInitialState() { return new Total(0); }
        @Migration(from = 1, through = 9)
          static Total migrateState(Total state) {
            long total = state.value();
            long amount = 0;
            return new Total(%3$s);
          }
          public Total applyEvent(Total state, Add add, Context context) {
          long total = state.value();
          long amount = add.amount();
          Total next = new Total(%3$s);
          context.emitEvent(next);
          return next;
        }
      }
      """
        .formatted(name, version, totalExpression);
  }

  private String formatProjection(int version, String expression) {
    return """
      @Projection(type = "%1$s", name = "%1$s", version = %2$s)
      class Totals implements Projector<Add, Total> {
        public void applyEvent(Add add, RecordInfo record, Rows<Total> rows) {
          long amount = add.amount();
          rows.mergeRow("all", new Total(%3$s));
          rows.mergeRow(record.streamId(), new Total(%3$s));
        }
        public Total mergeRows(Total left, Total right) {
          return new Total(left.value() + right.value());
        }
      }
      """
        .formatted(name, version, expression);
  }

  CompletableFuture<JobProgress> migrateStreams(int sourceVersion, int targetVersion) {
    return deploys.migrateStreams(
        MigrationJob.newBuilder()
            .setStreamType(name)
            .setMinSourceVersion(sourceVersion)
            .setMaxSourceVersion(sourceVersion)
            .setTargetVersion(targetVersion)
            .build(),
        _ -> {});
  }
}
