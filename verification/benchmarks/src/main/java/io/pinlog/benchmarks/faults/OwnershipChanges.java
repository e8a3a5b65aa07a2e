package io.pinlog.benchmarks.faults;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;
import static io.pinlog.local.cluster.Polling.waitUntil;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.load.Violations;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Changes the ownership of streams in the background, until it is closed. */
final class OwnershipChanges implements AutoCloseable {
  private static final int FENCED_STREAM_COUNT = 16;
  private static final Duration HANDOFF_INTERVAL = Duration.ofSeconds(1);
  private static final Duration ROLLOUT_INTERVAL = Duration.ofSeconds(5);

  private final ScenarioRun run;
  private final StoreClient store;
  private final DeployClient deploys;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicLong rolloutCount = new AtomicLong();
  private final AtomicLong staleProbeCount = new AtomicLong();
  private volatile boolean closed;

  OwnershipChanges(PinlogClient client, ScenarioRun run) {
    this.run = run;
    this.store = new StoreClient(client);
    this.deploys = new DeployClient(client);
  }

  /** Alternates between a takeover and its rollback. */
  void startRollouts() {
    repeatUntilClosed(
        () -> {
          sleepFor(ROLLOUT_INTERVAL);
          if (closed || !tryTakeover()) {
            return;
          }
          rolloutCount.incrementAndGet();
          waitUntil(() -> closed, ROLLOUT_INTERVAL);
          await(deploys.rollBackApplication("counter"));
          rolloutCount.incrementAndGet();
        });
  }

  /** Appends under replaced epochs, which succeeds if a fault has undone a handoff. */
  void startStaleWriter() {
    await(store.declareStreamType("fenced"));
    for (int index = 0; index < FENCED_STREAM_COUNT; index++) {
      String streamId = "fenced/" + run.keyPrefix() + "-" + index;
      repeatUntilClosed(() -> probeFencing(streamId));
    }
  }

  @Override
  public void close() {
    closed = true;
    executor.close();
    run.putResult("rolloutCount", rolloutCount.get());
    run.putResult("staleProbeCount", staleProbeCount.get());
  }

  /** A deploy needs a majority of every group, and is refused as retryable without one. */
  private boolean tryTakeover() {
    try {
      await(deploys.deployTakeover(Examples.getReleaseJar("counter-v2")));
      return true;
    } catch (PinlogException e) {
      if (!e.isRetryable()) {
        throw e;
      }
      return false;
    }
  }

  private void probeFencing(String streamId) {
    long staleEpoch = await(store.acquireStream(streamId, "previous-owner"));
    long currentEpoch = await(store.acquireStream(streamId, "current-owner"));
    sleepFor(HANDOFF_INTERVAL);
    AppendRequest.Builder append =
        AppendRequest.newBuilder().setStreamId(streamId).setEpoch(staleEpoch);
    append
        .addRecordsBuilder()
        .setRequestId("stale-" + staleEpoch)
        .getPayloadBuilder()
        .setType("Stale");
    staleProbeCount.incrementAndGet();
    try {
      await(store.appendRecords(append.build()));
      run.violations()
          .addViolation(
              Violations.Kind.FENCING,
              "Stream %s accepted epoch %d after a handoff to epoch %d"
                  .formatted(streamId, staleEpoch, currentEpoch));
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.STALE_EPOCH) {
        throw e;
      }
    }
  }

  private void repeatUntilClosed(Runnable action) {
    executor.execute(
        () -> {
          while (!closed) {
            try {
              action.run();
            } catch (RuntimeException e) {
              run.violations().addViolation(Violations.Kind.FAILED, "Ownership change: " + e);
              sleepFor(HANDOFF_INTERVAL);
            }
          }
        });
  }
}
