package io.pinlog.worker.archive;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ArchiveReference;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.deploy.job.DivergenceCheck;
import io.pinlog.worker.extension.WorkerContext;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the release that replays each segment of a history, by replaying it. The serving release
 * may not: a takeover verifies closed streams only at its finalization, and a rollback leaves
 * diverged ones. Blocks.
 */
final class SegmentReleases {
  private SegmentReleases() {}

  /** Fails with {@code DIGEST_MISMATCH} if no release of {@code deployment} replays a segment. */
  static List<ArchiveReference> findReleases(
      WorkerContext context, String streamId, Deployment deployment) {
    DivergenceCheck check = new DivergenceCheck(context, streamId);
    return check.listSegments().stream()
        .map(
            start ->
                ArchiveReference.newBuilder()
                    .setFirstPosition(start.getPosition())
                    .setHash(
                        listCandidates(deployment, streamId, start)
                            .filter(release -> check.canReplay(start, release))
                            .findFirst()
                            .orElseThrow(() -> createMismatch(streamId, start)))
                    .build())
        .toList();
  }

  private static Stream<ByteString> listCandidates(
      Deployment deployment, String streamId, StreamRecord start) {
    VersionAssignment assignment =
        Deployments.findReplayAssignment(
            deployment, StreamIds.getType(streamId), start.getPin().getLogicVersion());
    return assignment == null
        ? Stream.empty()
        : Stream.concat(
                Stream.of(assignment.getRelease(), assignment.getShadowRelease()),
                assignment.getWithdrawnReleasesList().reversed().stream())
            .filter(release -> !release.isEmpty());
  }

  private static PinlogException createMismatch(String streamId, StreamRecord start) {
    return new PinlogException(
        ErrorCode.DIGEST_MISMATCH,
        "Stream %s is not archived, because no release of logic version %d replays it from position %d; deploy one that does, or delete the workflow"
            .formatted(streamId, start.getPin().getLogicVersion(), start.getPosition()));
  }
}
