package io.pinlog.benchmarks.interfaces;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import io.pinlog.local.cluster.CliProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** One {@code pinlog} process for each operation, so its time includes the JVM's start. */
record CliApi(Path directory, String addresses) implements Api {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(10);

  @Override
  public long sendSignal(String streamId, String requestId, String json) {
    return runCommand("workflow", "signal", streamId, "Add", json, "--request-id", requestId)
        .parseJson()
        .required("position")
        .asLong();
  }

  @Override
  public long queryTotal(String streamId) {
    return runCommand("workflow", "query", streamId).parseJson().at("/state/total").asLong();
  }

  @Override
  public long acquireStream(String streamId) {
    return runCommand("stream", "handoff", streamId, "--owner=bench")
        .parseJson()
        .path("epoch")
        .asLong();
  }

  @Override
  public long appendEvent(String streamId, long epoch, long position, String json)
      throws IOException {
    Path dataFile = Files.writeString(directory.resolve("event.json"), json);
    return runCommand(
            "stream",
            "append",
            streamId,
            "--epoch=" + epoch,
            "--expected-position=" + position,
            "--type=Event",
            "--data-file=" + dataFile)
        .parseJson()
        .required("position")
        .asLong();
  }

  @Override
  public long readStream(String streamId) throws IOException {
    return readType(streamId);
  }

  @Override
  public long readType(String scope) throws IOException {
    String lines = runCommand("stream", "export", scope).output();
    return HttpApi.hashPayloads(
        Messages.JSON.readerFor(JsonNode.class).<JsonNode>readValues(lines).readAll());
  }

  @Override
  public long listWorkflows(String streamType) {
    return runCommand("workflow", "list", "--type", streamType, "--limit=" + Integer.MAX_VALUE)
        .parseJson()
        .path("workflows")
        .size();
  }

  @Override
  public long readProjection(String name) {
    return HttpApi.sumClaimCounts(runCommand("projection", "show", name).parseJson());
  }

  @Override
  public long countNodes() {
    return runCommand("cluster", "status").parseJson().path("nodes").size();
  }

  /** Runs a command with {@code --json}, and throws unless it succeeds. */
  CliProcess.Result runCommand(String... arguments) {
    try (CliProcess process =
        new CliProcess(
            directory,
            Map.of("PINLOG_ADDRESS", addresses),
            ObjectArrays.concat(arguments, "--json"))) {
      return process.awaitResult(COMMAND_TIMEOUT).requireSuccess();
    }
  }
}
