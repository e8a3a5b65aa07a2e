package io.pinlog.worker.retention;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.BuildProgress;
import io.pinlog.api.v1.DeployedBuild;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.SearchState;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.client.StoreClient;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps a stream until every build of each projection has read it, because the rows would otherwise
 * lack its records for good. A result is valid while the partition has the slots of {@code group}.
 * Blocks.
 */
public record ProjectionCheck(RequestExecutor executor, LedGroup group) {
  static final String REASON = "PROJECTION_REBUILDING";

  /** A projection, and the generation that the partition has installed for its application. */
  record Reader(String name, String application, long generation) {}

  /** Throws {@code UNAVAILABLE} if a build still needs the records of {@code stream}. */
  public void checkDeletable(StreamInspection stream) {
    StreamHead head = stream.getHead();
    String streamType = StreamIds.getType(head.getStreamId());
    for (Reader reader : listReaders(streamType, /* includesForgetting= */ false)) {
      if (needsRecords(readAppliedIndex(reader, streamType, false), head)) {
        throw createRefusal(head.getStreamId(), reader);
      }
    }
  }

  /**
   * Throws {@code UNAVAILABLE} if a build may still need the archived history of {@code streamId}.
   * A build has the watermark 0 until it has read the archives.
   */
  void checkArchiveRead(String streamId) {
    String streamType = StreamIds.getType(streamId);
    for (Reader reader : listReaders(streamType, /* includesForgetting= */ false)) {
      if (readAppliedIndex(reader, streamType, false) == 0) {
        throw createRefusal(streamId, reader);
      }
    }
  }

  private static PinlogException createRefusal(String streamId, Reader reader) {
    return new PinlogException(
        Failure.newBuilder()
            .setCode(ErrorCode.UNAVAILABLE)
            .setReason(REASON)
            .setMessage(
                "Stream %s cannot be deleted yet: projection %s has not applied its records"
                    .formatted(streamId, reader.name()))
            .build());
  }

  /** Returns the projections that have a build of the type, or may have one. */
  List<Reader> listReaders(String streamType, boolean includesForgetting) {
    Predicate<ProjectionManifest> readsType =
        build ->
            build.getStreamType().equals(streamType)
                && (includesForgetting || !build.getForgetsDeletedStreams());
    return await(new StoreClient(executor).getPartitionConfiguration(group.getGroupId()))
        .getApplicationsList()
        .stream()
        .map(application -> application.getDeploymentsList().getLast())
        .flatMap(
            deployment ->
                deployment.getProjectionsList().stream()
                    .filter(declared -> streamBuilds(deployment, declared).anyMatch(readsType))
                    .map(
                        declared ->
                            new Reader(
                                declared.getName(),
                                deployment.getApplication(),
                                deployment.getGeneration())))
        .toList();
  }

  /**
   * Returns the log index up to which every build of {@code reader} has applied the type. A pending
   * build that waits for disk space does not count, because only deletions may free that space.
   */
  long readAppliedIndex(Reader reader, String streamType, boolean includesForgetting) {
    ProjectionResponse status =
        new RetentionStore(executor, group.getSlots())
            .readProjectionStatus(group.getGroupId(), reader.name());
    // A running search still has to read the streams.
    if (status.getGeneration() != reader.generation()
        || status.getBuildsCount() == 0
        || status.getSearchState() == SearchState.SEARCH_RUNNING) {
      return 0;
    }
    return Stream.concat(
            status.getBuildsList().stream().limit(1),
            status.getBuildsList().stream().skip(1).filter(pending -> !pending.getIsDiskFull()))
        .filter(build -> build.getStreamType().equals(streamType))
        .filter(build -> includesForgetting || !build.getForgetsDeletedStreams())
        .mapToLong(BuildProgress::getWatermark)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** At feature level 3, the live rows may have any stream type that the projection has had. */
  private static Stream<ProjectionManifest> streamBuilds(
      Deployment deployment, ProjectionManifest declared) {
    return ProjectionBuilds.findProjection(deployment, declared.getName())
        .map(
            deployed ->
                ProjectionBuilds.listBuilds(deployed).stream().map(DeployedBuild::getManifest))
        .orElseGet(
            () ->
                Stream.concat(
                        Stream.of(declared.getStreamType()),
                        ProjectionBuilds.getThirdLevelChange(deployment, declared.getName())
                            .getEarlierStreamTypesList()
                            .stream())
                    .map(type -> declared.toBuilder().setStreamType(type).build()));
  }

  private boolean needsRecords(long appliedIndex, StreamHead head) {
    try {
      return new StoreClient(executor)
          .scanRecords(head.getStreamId(), Math.max(0, head.getNextPosition() - 1))
          .limit(1)
          .anyMatch(last -> last.getLogIndex() > appliedIndex);
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.STREAM_DELETED) {
        throw e;
      }
      return false;
    }
  }
}
