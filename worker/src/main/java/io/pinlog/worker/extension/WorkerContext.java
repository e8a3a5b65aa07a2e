package io.pinlog.worker.extension;

import com.google.protobuf.ByteString;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.engine.MigrationDiff;
import io.pinlog.engine.Release;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.handler.HandlerExecutor;
import io.pinlog.worker.link.CommitFeeds;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.ComparingReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.ReleaseCache;
import io.pinlog.worker.logic.SegmentIndex;
import io.pinlog.worker.logic.VersionReleases;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.stream.SnapshotAdvancer;
import io.pinlog.worker.stream.Standby;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the runtime offers to extensions. Every method is thread-safe and reports failures as {@code
 * PinlogException}. Methods other than getters block, so call them from a virtual thread.
 */
public interface WorkerContext {
  /** Returns the routing client of the cluster. */
  RequestExecutor getExecutor();

  /** Like {@link #getExecutor}, but sends commands to this node first, in the batches of steps. */
  RequestExecutor getLinkedExecutor();

  CommitFeeds getCommitFeeds();

  /** Returns the owner name of this process incarnation. */
  String getOwner();

  WorkerEnvironment getEnvironment();

  /** Returns what runs the effect handlers and JDBC projectors of {@code application}. */
  HandlerExecutor getHandlerExecutor(String application);

  /** Blocks background work, for a few seconds at most, while a new partition has a backlog. */
  void yieldToFailoverBacklog();

  Assignment getAssignment();

  /** Returns what this worker last acquired in the partitions that are assigned to it. */
  List<OwnedApplication> getOwnedApplications();

  /**
   * Waits until this worker owns the application in the partition at {@code minGeneration} or
   * later. Fails with {@code NOT_LEADER} or {@code UNAVAILABLE}.
   */
  OwnedApplication awaitOwnership(int groupId, String application, long minGeneration);

  /** Returns a release from the cache, and blocks while it loads. The caller must not close it. */
  Release getRelease(ByteString release);

  ReleaseCache getReleaseCache();

  /** Returns the JAR of a release that the cluster stores. */
  byte[] downloadRelease(ByteString release);

  /** Loads a JAR that the cluster need not store. The caller closes the result. */
  Release loadRelease(byte[] jar);

  /** Calls user code on the current thread, and interrupts it after the step timeout. */
  <T> T runLogic(Supplier<T> logic);

  /** Like {@link #runLogic}, with a bound on the concurrent projector calls of {@code release}. */
  <T> T runProjector(ByteString release, Supplier<T> projector);

  /**
   * Like {@link #runLogic}, with a bound on the concurrent calls for one type and generation. Calls
   * with equal {@code conversionKey} run in turn.
   */
  <T> T runConverter(
      String streamType, long generation, Object conversionKey, Supplier<T> converter);

  /**
   * Replays a stream read-only from position 0 and compares every digest. Fails with {@code
   * DIGEST_MISMATCH}, {@code UNKNOWN_VERSION} or {@code LOGIC_FAILED} if a release cannot reproduce
   * the history; any other code says nothing about the release.
   *
   * @param releaseByPin the release that replays each segment; an empty result skips the segment
   */
  default ReplaySummary verifyStream(String streamId, Function<Pin, ByteString> releaseByPin) {
    return verifyStreams(
            List.of(streamId),
            (_, start) -> releaseByPin.apply(start.getPin()),
            _ -> Baselines.NONE)
        .getFirst();
  }

  /**
   * Like {@link #verifyStream} for several streams of one partition. Fails if any of them does.
   *
   * @param releaseBySegment gets a stream ID and the first record of a segment
   * @param baselinesByHead gets the head of each replayed segment that is the last one, or ends at
   *     a change of the logic version. The query results are compared there.
   */
  List<ReplaySummary> verifyStreams(
      List<String> streamIds,
      BiFunction<String, StreamRecord, ByteString> releaseBySegment,
      Function<StreamHead, Baselines> baselinesByHead);

  /**
   * Rehydrates streams of one partition read-only, and passes each head and state to {@code
   * inspection}, which runs as user code. A stream that is not on {@code logicVersion} has an empty
   * state.
   *
   * @param urgent replays like a waiting request, instead of as throttled background work
   */
  <T> List<T> inspectStreams(
      List<String> streamIds,
      int logicVersion,
      ByteString release,
      boolean urgent,
      BiFunction<StreamHead, HydratedState, T> inspection);

  /**
   * Like {@link #inspectStreams} in the background. It also compares each query result with that of
   * its baseline.
   */
  <T> List<T> compareStreams(
      List<String> streamIds,
      int logicVersion,
      ByteString release,
      Function<StreamHead, Baselines> baselinesByHead,
      Function<ComparingReplayer.Result, T> inspection);

  /** The arguments of {@link #prepareStreams}. */
  record Preparation(String streamId, int logicVersion, ByteString release) {
    public static List<Preparation> createAll(List<StreamHead> heads, VersionReleases targets) {
      return heads.stream()
          .map(
              head ->
                  new Preparation(
                      head.getStreamId(),
                      head.getPin().getLogicVersion(),
                      targets.getRelease(head)))
          .toList();
    }
  }

  /**
   * Like {@link #verifyStreams}, but starts at the release's own snapshots, skips the segments
   * under earlier pins, and returns the snapshots that are due, for the caller to store. A stream
   * that has migrated away from its preparation's logic version is not replayed.
   *
   * @param baselinesByHead as in {@link #verifyStreams}
   */
  List<ReplaySummary> prepareStreams(
      List<Preparation> preparations, Function<StreamHead, Baselines> baselinesByHead);

  /**
   * Returns the fields of the state in {@code reset} that {@code release} computes otherwise than
   * its baseline and than it reads them, except those that {@code baselines} accepts.
   *
   * @param segments has got the stream's records up to {@code reset}
   */
  List<FieldChange> compareResetState(
      Deployment deployment,
      SegmentIndex segments,
      StreamRecord reset,
      ByteString release,
      Baselines baselines);

  SnapshotAdvancer getSnapshotAdvancer();

  /**
   * Returns a context that lists and reads histories in this node's replica of {@code groupId}.
   * Those reads fail with {@code UNAVAILABLE} until the replica has applied {@code
   * minAppliedIndex}.
   */
  WorkerContext withLocalReplica(int groupId, long minAppliedIndex);

  /** Parks or unparks a stream that this worker owns, and returns whether it can run. */
  boolean resumeStream(String streamId);

  /** Returns the partition's standby of {@code targets}, which runs until it is stopped. */
  Standby findOrStartStandby(int groupId, List<VersionRelease> targets);

  /**
   * Appends a {@code MIGRATED} record to an open stream that this worker owns, between its steps.
   * Returns false if the stream is closed or is not on one of {@code sourceVersions}.
   *
   * @param dryRun runs the migration function, but stores nothing
   * @param changeCheck gets both states before the new one is stored, and may refuse it by throwing
   */
  boolean migrateStream(
      String streamId,
      String requestId,
      Set<Integer> sourceVersions,
      int targetVersion,
      boolean dryRun,
      Consumer<MigrationDiff> changeCheck);
}
