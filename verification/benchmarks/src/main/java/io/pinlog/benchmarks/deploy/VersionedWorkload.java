package io.pinlog.benchmarks.deploy;

import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.local.load.Acknowledgement;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.Violations;
import io.pinlog.local.load.Workload;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Counters that are spread over logic versions, each of which has a release of its own. */
final class VersionedWorkload implements Workload {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.Optional;
      record Add(long amount, Optional<String> note) {}
      record Counter(long total) {}
      record Executed(int version) {}
      @Workflow(type = "TYPE", version = VERSION, startsOn = Add.class)
      class CounterLogic implements Logic<Counter, Add> {
        public Counter createInitialState() {
          return new Counter(0);
        }
        public Counter applyEvent(Counter counter, Add add, Context context) {
          context.emitEvent(new Executed(VERSION));
          return new Counter(counter.total() + add.amount());
        }
      }
      """;

  private final String streamType;
  private final int versionCount;
  private final CounterWorkload counters;
  private final Set<Integer> liveVersions = ConcurrentHashMap.newKeySet();

  VersionedWorkload(ScenarioRun run, int streamCount, int versionCount) {
    this.versionCount = versionCount;
    streamType = "versions-" + run.keyPrefix();
    counters = new CounterWorkload(run.client(), streamType, "stream", streamCount, run.seed());
  }

  Path buildRelease(int version, List<Path> libraries, Path outputDirectory) {
    try {
      return Files.write(
          outputDirectory.resolve("version-" + version + ".jar"),
          ReleaseCompiler.compileRelease(
              libraries,
              SOURCE.replace("TYPE", streamType).replace("VERSION", String.valueOf(version))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  int getVersion(int streamIndex) {
    return 1 + streamIndex % versionCount;
  }

  /** Returns the number of versions that have acknowledged a step since the last call. */
  int takeLiveVersionCount() {
    int count = liveVersions.size();
    liveVersions.clear();
    return count;
  }

  @Override
  public int getStreamCount() {
    return counters.getStreamCount();
  }

  @Override
  public String getStreamId(int streamIndex) {
    return counters.getStreamId(streamIndex);
  }

  @Override
  public Payload createPayload(long requestNumber) {
    return counters.createPayload(requestNumber);
  }

  @Override
  public CompletableFuture<Acknowledgement> sendWrite(
      int streamIndex, String requestId, Payload payload) {
    return counters
        .sendWrite(streamIndex, requestId, payload)
        .thenApply(
            acknowledgement -> {
              liveVersions.add(getVersion(streamIndex));
              return acknowledgement;
            });
  }

  @Override
  public StreamChecker createChecker(String streamId, Violations violations) {
    StreamChecker counterChecker = counters.createChecker(streamId, violations);
    int streamIndex = Integer.parseInt(streamId.substring(streamId.lastIndexOf('-') + 1));
    List<String> expected = List.of("{\"version\":" + getVersion(streamIndex) + "}");
    return new StreamChecker() {
      @Override
      public void checkRecord(StreamRecord record, long requestNumber) {
        counterChecker.checkRecord(record, requestNumber);
        List<String> found =
            record.getDecisionsList().stream()
                .map(decision -> decision.getPayload().getData().toStringUtf8())
                .toList();
        if (!found.equals(expected)) {
          violations.addViolation(
              Violations.Kind.WRONG_RECORD,
              "Stream %s, position %d: expected decisions %s, found %s"
                  .formatted(streamId, record.getPosition(), expected, found));
        }
      }

      @Override
      public void checkEnd(long recordCount) {
        counterChecker.checkEnd(recordCount);
      }
    };
  }
}
