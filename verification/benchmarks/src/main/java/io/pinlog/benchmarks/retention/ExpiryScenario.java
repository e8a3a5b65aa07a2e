package io.pinlog.benchmarks.retention;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.VersionCounts;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times a policy's dry run and its backlog, and checks that exactly the closed workflows are gone.
 */
@Command(
    name = "expiry",
    description = "A dry run, single deletions, and the expiry of a backlog of closed workflows.")
public final class ExpiryScenario extends Scenario {
  private static final int STEP_COUNT = 4;
  private static final int SAMPLE_COUNT = 200;
  private static final int MAX_CONCURRENT_COUNT = 2048;
  private static final Duration TIMEOUT = Duration.ofHours(1);

  @Option(names = "--closed", description = "The closed workflows, each with five records.")
  private int closedCount = 100_000;

  @Option(names = "--open", description = "The open workflows, which must stay.")
  private int openCount = 100_000;

  @Option(names = "--archive", description = "Archive to a directory beside the nodes' data.")
  private boolean archives;

  @Override
  protected long runScenario(ScenarioRun run) throws IOException {
    // The policy would also delete the counters of other runs.
    run.requireLocalCluster();
    await(new DeployClient(run.client()).deployRelease(Examples.getReleaseJar("counter-v1")));
    RetentionClient retention = new RetentionClient(run.client());
    RetentionPolicy policy =
        RetentionPolicy.newBuilder()
            .setStreamType("counter")
            .setClosedAfterMs(1000)
            .setArchiveUrl(
                archives
                    ? Files.createDirectory(run.directory().resolve("archive")).toUri().toString()
                    : "")
            .build();
    // A type's first policy examines every head once. That is not part of the measurement.
    await(
        retention.setPolicy(
            policy.toBuilder().setClosedAfterMs(Duration.ofDays(1).toMillis()).build()));
    long recordCount =
        createWorkflows(run, "open", openCount)
            + createWorkflows(run, "closed", closedCount)
            + createWorkflows(run, "requested", SAMPLE_COUNT);
    run.putResult(
        "deleteMs",
        1000
            * measureSeconds(
                () ->
                    IntStream.range(0, SAMPLE_COUNT)
                        .forEach(
                            key -> await(retention.deleteWorkflow("counter/requested-" + key))))
            / SAMPLE_COUNT);
    Polling.sleepFor(Duration.ofMillis(policy.getClosedAfterMs()));

    run.putResult(
        "dryRunSeconds",
        measureSeconds(
            () ->
                checkCount(
                    "previewed workflows",
                    closedCount,
                    await(retention.previewPolicy(policy)).getStreamCount())));
    run.putResult(
        "expirySeconds",
        measureSeconds(
            () -> {
              await(retention.setPolicy(policy));
              Polling.waitUntil(
                  () ->
                      await(VersionCounts.fetchCounts(run.client()))
                              .getCount("counter", 1)
                              .getClosedCount()
                          == 0,
                  TIMEOUT);
            }));

    StoreClient store = new StoreClient(run.client());
    checkCount(
        "remaining workflows",
        openCount,
        store.scanStreams(ListStreamsRequest.getDefaultInstance()).count());
    checkCount(
        "open workflows",
        openCount,
        store
            .scanStreams(ListStreamsRequest.newBuilder().setStreamIdPrefix("counter/open-").build())
            .count());
    for (int key = 0;
        archives && key < closedCount;
        key += Math.max(1, closedCount / SAMPLE_COUNT)) {
      checkCount(
          "archived records",
          STEP_COUNT + 1,
          await(retention.replayArchivedStream("counter/closed-" + key)).getNextPosition());
    }
    return recordCount;
  }

  /** Returns the number of records. */
  private static long createWorkflows(ScenarioRun run, String kind, int workflowCount) {
    WorkflowClient workflows = new WorkflowClient(run.client());
    Payload add =
        Payload.newBuilder()
            .setType("Add")
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8("{\"amount\":1}"))
            .build();
    return IntStream.range(0, workflowCount)
        .mapToObj(key -> "counter/" + kind + "-" + key)
        .gather(
            Gatherers.<String, Integer>mapConcurrent(
                MAX_CONCURRENT_COUNT,
                streamId -> {
                  IntStream.range(0, STEP_COUNT)
                      .mapToObj(step -> workflows.sendSignal(streamId, "step-" + step, add))
                      .toList()
                      .forEach(Futures::await);
                  if (kind.equals("open")) {
                    return STEP_COUNT;
                  }
                  await(workflows.cancelWorkflow(streamId, "close", ""));
                  return STEP_COUNT + 1;
                }))
        .mapToLong(Integer::longValue)
        .sum();
  }

  private static double measureSeconds(Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static void checkCount(String subject, long expected, long found) {
    if (found != expected) {
      throw new IllegalStateException(
          "Expected %d %s, found %d".formatted(expected, subject, found));
    }
  }
}
