package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.auto.service.AutoService;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.server.http.ApiJson;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog replay}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "replay",
    description = "Replay stored histories and compare every digest. Writes nothing.")
public final class ReplayCommand extends ProgressCommand implements TopLevelCommand {
  record Result(
      long streamCount,
      long recordCount,
      long mismatchCount,
      JsonNode mismatches,
      long divergedCount) {}

  @Parameters(
      paramLabel = "STREAM",
      arity = "0..1",
      description = "One stream, as TYPE/KEY. Default: every workflow.")
  private String streamId = "";

  @Option(names = "--type", paramLabel = "TYPE", description = "Every stream of this type.")
  private String streamType = "";

  @Option(
      names = "--jar",
      paramLabel = "APP.jar",
      description = "Replay on this release the logic versions that it implements.")
  private @Nullable Path jar;

  @Option(
      names = "--archived",
      description =
          "Replay, on its archived releases, one stream that a retention policy has archived.")
  private boolean archived;

  @Override
  protected void runCommand(PinlogClient client) {
    if (archived) {
      replayArchivedStream(client);
      return;
    }
    if (!streamId.isEmpty() && !streamType.isEmpty()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected either STREAM or --type, found both");
    }
    ReplayJob job = ReplayJob.newBuilder().setStreamId(streamId).setStreamType(streamType).build();
    DeployClient deploys = new DeployClient(client);
    Consumer<JobProgress> listener = progress -> printJobProgress("Replaying", progress);
    JobProgress result =
        await(
            jar == null
                ? deploys.replayStreams(job, listener)
                : deploys.replayStreams(job, jar, listener));
    if (jar != null && result.getStreamCount() == 0) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "Nothing was verified: expected a stream on a logic version that %s implements, found none"
              .formatted(jar));
    }
    printResult(
        new Result(
            result.getStreamCount(),
            result.getRecordCount(),
            result.getFailureCount(),
            ApiJson.formatMessage(result).path("failures"),
            result.getDivergedCount()),
        "Replayed %s: %,d mismatches.%s"
            .formatted(
                RolloutText.formatCounts(result),
                result.getFailureCount(),
                RolloutText.formatDivergedHistories(result).map(text -> " " + text).orElse("")));
    requireNoFailures(result);
  }

  private void replayArchivedStream(PinlogClient client) {
    if (streamId.isEmpty() || !streamType.isEmpty() || jar != null) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected --archived with STREAM, and without --type and --jar");
    }
    long recordCount =
        await(
                new RetentionClient(client.withTimeout(Duration.ofMinutes(10)))
                    .replayArchivedStream(streamId))
            .getNextPosition();
    printResult(
        new Result(1, recordCount, 0, JsonNodeFactory.instance.arrayNode(), 0),
        "Replayed %,d archived records of %s: 0 mismatches.".formatted(recordCount, streamId));
  }
}
