package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;
import static io.pinlog.local.cluster.Polling.waitUntil;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.MigrationJob;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StreamFailure;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Probe;
import io.pinlog.client.DeployClient;
import io.pinlog.client.ProjectionClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the rollouts of one application. Each keeps its request ID across retries. */
final class Rollouts {
  private final RecordingClient client;
  private final AuditRecord record;
  private final String application;
  private final DeployClient deploys;

  /** An application refuses a second rollout, and the start of a projection rebuild is one. */
  private final Lock rolloutLock = new ReentrantLock(/* fair= */ true);

  Rollouts(RecordingClient client, AuditRecord record, String application) {
    this.client = client;
    this.record = record;
    this.application = application;
    this.deploys = new DeployClient(client.getClient());
  }

  void probeRefusal(Check check, Releases.Release release, boolean takeover, ErrorCode expected) {
    runExclusively(
        () -> {
          String outcome = tryDeploy(release, takeover);
          record.addProbe(
              check,
              "deploy " + release.jar().getFileName(),
              expected,
              outcome.startsWith(expected + ":") ? expected : outcome);
        });
  }

  /** Returns {@link Probe#OK}, or the error's code and message. */
  private String tryDeploy(Releases.Release release, boolean takeover) {
    RolloutRequest request =
        createRequest()
            // These fields name the release, so that a check can tell which one computed a state.
            .addAllAcceptedFields(List.of("foldedBy", "viewedBy"))
            .setDeploy(DeployOptions.newBuilder().setRelease(release.hash()).setTakeover(takeover))
            .build();
    return runAction(
        () -> {
          await(deploys.uploadRelease(release.jar()));
          return runRollout(request);
        });
  }

  void deployRelease(Releases.Release release, boolean takeover) {
    runExclusively(
        () ->
            recordOutcome(
                Check.ROLLOUT_COMPLETES,
                "deploy " + release.jar().getFileName(),
                tryDeploy(release, takeover)));
  }

  void rollBack(boolean park) {
    RolloutRequest request =
        createRequest().setRollback(RollbackOptions.newBuilder().setPark(park)).build();
    runExclusively(
        () -> probeAction(Check.ROLLOUT_COMPLETES, "roll back", () -> runRollout(request)));
  }

  void finalizeTakeover() {
    RolloutRequest request =
        createRequest().setFinalizeTakeover(Empty.getDefaultInstance()).build();
    runExclusively(
        () -> probeAction(Check.ROLLOUT_COMPLETES, "finalize", () -> runRollout(request)));
  }

  /** Returns once the build has started, so it runs concurrently with the later rollouts. */
  void startRebuild(String projection) {
    runExclusively(() -> await(new ProjectionClient(client.getClient()).startRebuild(projection)));
  }

  /** Runs {@code action} while no other thread starts a rollout through this object. */
  void runExclusively(Runnable action) {
    rolloutLock.lock();
    try {
      action.run();
    } finally {
      rolloutLock.unlock();
    }
  }

  void migrateStreams(int targetVersion) {
    MigrationJob job =
        MigrationJob.newBuilder()
            .setStreamType(application)
            .setMinSourceVersion(1)
            .setMaxSourceVersion(targetVersion - 1)
            .setTargetVersion(targetVersion)
            .addAcceptedFields("foldedBy")
            .build();
    probeAction(
        Check.ROLLOUT_COMPLETES,
        "migrate to version " + targetVersion,
        () ->
            // Streams that an import owns cannot migrate yet.
            await(deploys.migrateStreams(job, _ -> {})).getFailuresList().stream()
                .filter(stream -> stream.getFailure().getCode() != ErrorCode.NOT_CUT_OVER)
                .map(StreamFailure::toString)
                .findFirst()
                .orElse(Probe.OK));
  }

  /** Replays on {@code release}, or on each version's serving release if it is null. */
  void replayStreams(Releases.@Nullable Release release) {
    ReplayJob job = ReplayJob.newBuilder().setStreamType(application).build();
    probeAction(
        Check.REPLAY_HAS_NO_MISMATCH,
        "replay",
        () -> {
          JobProgress replay =
              await(
                  release == null
                      ? deploys.replayStreams(job, _ -> {})
                      : deploys.replayStreams(job, release.jar(), _ -> {}));
          return replay.getFailureCount() == 0 && replay.getRecordCount() > 0
              ? Probe.OK
              : replay.toString();
        });
  }

  /** Waits for a rollout that the cluster started by itself. */
  void awaitAutomaticRollout() {
    probeAction(
        Check.ROLLOUT_COMPLETES,
        "automatic rollback",
        () ->
            waitUntil(
                    () ->
                        await(deploys.listApplications()).stream()
                            .noneMatch(
                                state ->
                                    state
                                        .getRollout()
                                        .getRequest()
                                        .getApplication()
                                        .equals(application)),
                    RecordingClient.RETRY_TIMEOUT)
                ? Probe.OK
                : "an unfinished rollout");
  }

  private RolloutRequest.Builder createRequest() {
    return RolloutRequest.newBuilder()
        .setApplication(application)
        .setRequestId(client.createRequestId());
  }

  private String runRollout(RolloutRequest request) {
    await(deploys.runRollout(request, _ -> {}));
    return Probe.OK;
  }

  private void probeAction(Check check, String name, Supplier<String> action) {
    recordOutcome(check, application + ": " + name, runAction(action));
  }

  /** A script's later checks assume that its rollouts have completed, so a failed one ends it. */
  private void recordOutcome(Check check, String name, String outcome) {
    record.addProbe(check, name, Probe.OK, outcome);
    if (check == Check.ROLLOUT_COMPLETES && !outcome.equals(Probe.OK)) {
      throw new ClientScheduler.FatalActionException(name + " failed: " + outcome);
    }
  }

  private String runAction(Supplier<String> action) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return action.get();
      } catch (PinlogException e) {
        if (!e.isRetryable()
            || System.nanoTime() - startNanos > RecordingClient.RETRY_TIMEOUT.toNanos()) {
          return e.getCode() + ": " + e.getMessage();
        }
        sleepFor(Duration.ofMillis(500));
      }
    }
  }
}
