package io.pinlog.client;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.DeployRequest;
import io.pinlog.api.v1.DeployResponse;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GenerationList;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.MigrationJob;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RetirementOptions;
import io.pinlog.api.v1.RetirementStep;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.client.internal.JobPoller;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Deploys, rolls back, finalizes and replays. Thread-safe and non-blocking.
 *
 * <p>A future completes when its operation has finished on every partition, and fails if the
 * operation was refused. A rollout continues in the cluster if the client goes away; a replay or a
 * migration stops. Listeners run on a thread of the operation's own.
 */
public final class DeployClient {
  private final PinlogClient client;

  public DeployClient(PinlogClient client) {
    this.client = client;
  }

  /** Deploys a JAR that changes no existing logic version. */
  public CompletableFuture<Rollout> deployRelease(Path jar) {
    return deployRelease(jar, DeployOptions.getDefaultInstance(), false, rollout -> {});
  }

  /** Deploys a JAR, which takes over the existing logic versions that it changes. */
  public CompletableFuture<Rollout> deployTakeover(Path jar) {
    return deployRelease(
        jar, DeployOptions.newBuilder().setTakeover(true).build(), false, rollout -> {});
  }

  /** Uploads and deploys {@code jar}. The release in {@code options} is ignored. */
  public CompletableFuture<Rollout> deployRelease(
      Path jar, DeployOptions options, boolean dryRun, Consumer<Rollout> listener) {
    return deployRelease(jar, options, List.of(), dryRun, listener);
  }

  /** Also lets a takeover change or remove the {@code acceptedFields} of query results. */
  public CompletableFuture<Rollout> deployRelease(
      Path jar,
      DeployOptions options,
      List<String> acceptedFields,
      boolean dryRun,
      Consumer<Rollout> listener) {
    return uploadRelease(jar)
        .thenCompose(
            manifest ->
                runRollout(
                    createRequest(manifest.getApplication())
                        .setDryRun(dryRun)
                        .addAllAcceptedFields(acceptedFields)
                        .setDeploy(options.toBuilder().setRelease(manifest.getRelease()))
                        .build(),
                    listener));
  }

  /** Undoes the last deploy, or aborts the one that is still being prepared. */
  public CompletableFuture<Rollout> rollBackApplication(String application) {
    return rollBackApplication(
        application, RollbackOptions.getDefaultInstance(), false, rollout -> {});
  }

  public CompletableFuture<Rollout> rollBackApplication(
      String application, RollbackOptions options, boolean dryRun, Consumer<Rollout> listener) {
    return runRollout(
        createRequest(application).setDryRun(dryRun).setRollback(options).build(), listener);
  }

  public CompletableFuture<Rollout> finalizeTakeover(String application) {
    return finalizeTakeover(application, false, rollout -> {});
  }

  /**
   * Verifies every history of the versions that were taken over, then ends shadow execution.
   *
   * @param skipUnreplayable skips closed streams that the previous release cannot replay either
   */
  public CompletableFuture<Rollout> finalizeTakeover(
      String application, boolean skipUnreplayable, Consumer<Rollout> listener) {
    return finalizeTakeover(application, skipUnreplayable, List.of(), listener);
  }

  /** Also accepts changes to {@code acceptedFields}, besides the fields that the takeover named. */
  public CompletableFuture<Rollout> finalizeTakeover(
      String application,
      boolean skipUnreplayable,
      List<String> acceptedFields,
      Consumer<Rollout> listener) {
    return runRollout(
        createRequest(application)
            .setFinalizeTakeover(Empty.getDefaultInstance())
            .setSkipUnreplayable(skipUnreplayable)
            .addAllAcceptedFields(acceptedFields)
            .build(),
        listener);
  }

  /** Removes a release and its logic versions. Fails with {@code CONFLICT} if it is needed. */
  public CompletableFuture<Rollout> retireRelease(
      String application, ByteString release, boolean dryRun) {
    return retireRelease(application, release, List.of(), dryRun);
  }

  /** Also moves the release's bindings, each of {@code binds} as {@code --bind} does. */
  public CompletableFuture<Rollout> retireRelease(
      String application, ByteString release, List<String> binds, boolean dryRun) {
    RolloutRequest template =
        createRequest(application)
            .setDryRun(dryRun)
            .setRetirement(RetirementOptions.newBuilder().setRelease(release).addAllBinds(binds))
            .build();
    return runOnThread(
        () -> {
          try {
            Rollout fence = runRetirementStep(template, RetirementStep.RETIREMENT_FENCE);
            return dryRun ? fence : runRetirementStep(template, RetirementStep.RETIREMENT_REMOVE);
          } catch (PinlogException e) {
            if (e.getCode() == ErrorCode.CONFLICT) {
              runRetirementStep(template, RetirementStep.RETIREMENT_CANCEL);
            }
            throw e;
          }
        });
  }

  private Rollout runRetirementStep(RolloutRequest template, RetirementStep step) {
    RolloutRequest.Builder request =
        template.toBuilder().setRequestId(template.getRequestId() + "-" + step.getNumber());
    request.getRetirementBuilder().setStep(step);
    return Futures.await(runRollout(request.build(), rollout -> {}));
  }

  private void requireFourthLevel(String operation) {
    FeatureLevels.requireFourthLevel(
        FeatureLevels.getActiveLevel(Futures.await(new ClusterClient(client).getClusterMap())),
        operation);
  }

  /** Starts a rollout, or attaches to the one that has the same request ID. */
  public CompletableFuture<Rollout> runRollout(RolloutRequest request, Consumer<Rollout> listener) {
    return runOnThread(
        () -> {
          while (true) {
            Rollout rollout =
                Futures.await(callCoordinator(DeployRequest.newBuilder().setRollout(request)))
                    .getRollout();
            listener.accept(rollout);
            if (rollout.getPhase() == RolloutPhase.ROLLOUT_FAILED) {
              throw new PinlogException(rollout.getFailure());
            } else if (rollout.getPhase() == RolloutPhase.ROLLOUT_COMPLETED) {
              return rollout;
            }
          }
        });
  }

  /** Replays stored histories. Mismatches are counted in the result and do not fail the future. */
  public CompletableFuture<JobProgress> replayStreams(
      ReplayJob job, Consumer<JobProgress> listener) {
    return runJob(JobRequest.newBuilder().setReplay(job), listener);
  }

  /** Replays on {@code jar}, which is not deployed, the logic versions that it implements. */
  public CompletableFuture<JobProgress> replayStreams(
      ReplayJob job, Path jar, Consumer<JobProgress> listener) {
    return uploadRelease(jar)
        .thenCompose(
            manifest -> {
              ReplayJob.Builder targetedJob = job.toBuilder();
              for (LogicManifest logic : manifest.getLogicList()) {
                targetedJob
                    .addTargetsBuilder()
                    .setStreamType(logic.getStreamType())
                    .setLogicVersion(logic.getLogicVersion())
                    .setRelease(manifest.getRelease());
              }
              return replayStreams(targetedJob.build(), listener);
            });
  }

  /** Migrates streams. Repeating the call processes those that are left. */
  public CompletableFuture<JobProgress> migrateStreams(
      MigrationJob job, Consumer<JobProgress> listener) {
    return runJob(JobRequest.newBuilder().setMigration(job), listener);
  }

  /** Deletes the snapshots that no release reads. The result's record count is their number. */
  public CompletableFuture<JobProgress> collectSnapshots() {
    return runJob(
        JobRequest.newBuilder().setCollectSnapshots(Empty.getDefaultInstance()), progress -> {});
  }

  public CompletableFuture<List<ApplicationState>> listApplications() {
    return callCoordinator(
            DeployRequest.newBuilder().setListApplications(Empty.getDefaultInstance()))
        .thenApply(response -> response.getApplications().getApplicationsList());
  }

  /** Returns the application's generations, oldest first. */
  public CompletableFuture<List<GenerationRecord>> listGenerations(String application) {
    return getHistory(application).thenApply(GenerationList::getGenerationsList);
  }

  /** Returns the application's generations, and its latest refused and failed rollouts. */
  public CompletableFuture<GenerationList> getHistory(String application) {
    return callCoordinator(DeployRequest.newBuilder().setListGenerations(application))
        .thenApply(DeployResponse::getGenerations);
  }

  public CompletableFuture<ReleaseManifest> getManifest(ByteString release) {
    return callCoordinator(DeployRequest.newBuilder().setInspectRelease(release))
        .thenApply(DeployResponse::getManifest);
  }

  /** Stores {@code jar} in the cluster without deploying it. */
  public CompletableFuture<ReleaseManifest> uploadRelease(Path jar) {
    return uploadRelease(() -> ByteBuffer.wrap(readJar(jar)));
  }

  /** Like {@link #uploadRelease(Path)}. {@code jar} is called once, and may block. */
  public CompletableFuture<ReleaseManifest> uploadRelease(Supplier<ByteBuffer> jar) {
    ReleaseClient releases = new ReleaseClient(client);
    return runOnThread(
        () -> {
          ByteString release = Futures.await(releases.uploadRelease(jar.get()));
          Futures.await(releases.replicateRelease(release));
          return Futures.await(getManifest(release));
        });
  }

  private CompletableFuture<JobProgress> runJob(
      JobRequest.Builder job, Consumer<JobProgress> listener) {
    String streamId = job.getReplay().getStreamId();
    return runOnThread(
        () -> {
          if (job.hasMigration()) {
            // A worker of release 0.3.0 would accept changes that the job does not name.
            requireFourthLevel("A migration");
          }

          List<GroupInfo> partitions =
              Futures.await(new ClusterClient(client).listPartitions()).stream()
                  .filter(
                      partition ->
                          streamId.isEmpty()
                              || Slots.containsSlot(
                                  partition.getSlots(), Slots.computeSlot(streamId)))
                  .toList();
          JobPoller poller =
              new JobPoller(client, job.setJobId(UUID.randomUUID().toString()).build(), partitions);
          JobProgress progress;
          do {
            progress = poller.pollPartitions();
            listener.accept(progress);
          } while (!progress.getFinished());
          return progress;
        });
  }

  private CompletableFuture<DeployResponse> callCoordinator(DeployRequest.Builder request) {
    return client
        .execute(
            Request.newBuilder().setGroupId(Protocol.METADATA_GROUP_ID).setDeploy(request).build())
        .thenApply(Response::getDeploy);
  }

  private static RolloutRequest.Builder createRequest(String application) {
    return RolloutRequest.newBuilder()
        .setRequestId(UUID.randomUUID().toString())
        .setApplication(application);
  }

  private static byte[] readJar(Path jar) {
    try {
      long size = Files.size(jar);
      if (size > Protocol.MAX_RELEASE_BYTES) {
        throw new PinlogException(
            ErrorCode.LIMIT_EXCEEDED,
            "Release %s: expected at most %d bytes, found %d"
                .formatted(jar, Protocol.MAX_RELEASE_BYTES, size));
      }
      return Files.readAllBytes(jar);
    } catch (NoSuchFileException e) {
      throw new PinlogException(ErrorCode.INVALID_ARGUMENT, "File " + jar + " does not exist", e);
    } catch (IOException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Cannot read " + jar + ": " + e.getMessage(), e);
    }
  }

  private static <T> CompletableFuture<T> runOnThread(Supplier<T> operation) {
    return CompletableFuture.supplyAsync(
        operation,
        task -> {
          Thread thread = new Thread(task, "pinlog-deploy-client");
          thread.setDaemon(true);
          thread.start();
        });
  }
}
