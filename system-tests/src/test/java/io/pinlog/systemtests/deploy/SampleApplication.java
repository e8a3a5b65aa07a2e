package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.Futures;
import io.pinlog.client.WorkflowClient;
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

  final String name;
  private final Path outputDirectory;
  private final WorkflowClient workflows;

  SampleApplication(ClusterExtension cluster, String name) {
    this.name = name;
    outputDirectory = cluster.getCluster().getDirectory();
    workflows = new WorkflowClient(cluster.getClient());
  }

  /** Builds a release in which logic version N computes the next total with expression N. */
  Path buildRelease(String... totalExpressions) {
    return writeJar(
        IntStream.range(0, totalExpressions.length)
            .mapToObj(index -> formatLogic(index + 1, totalExpressions[index]))
            .collect(Collectors.joining()));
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

  boolean isParked(String key) {
    return await(workflows.getWorkflow(name + "/" + key)).getHead().hasParking();
  }

  private static String formatLibrary(String totalExpression) {
    return "class Arithmetic { static long addAmount(long total, long amount) { return %s; } }"
        .formatted(totalExpression);
  }

  private Path writeJar(String source) {
    return writeFile(ReleaseCompiler.compileRelease(COMMON_SOURCE + source));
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
}
