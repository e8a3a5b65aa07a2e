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
import io.pinlog.client.StoreClient;
import io.pinlog.worker.deploy.job.DivergenceCheck;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.Baselines;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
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
    List<StreamRecord> starts = check.listSegments();
    Supplier<Stream<StreamRecord>> history =
        () -> new StoreClient(context.getExecutor()).scanRecords(streamId, 0);
    List<ArchiveReference> references = new ArrayList<>();
    for (StreamRecord start : starts) {
      VersionAssignment assignment =
          Deployments.findReplayAssignment(
              deployment, StreamIds.getType(streamId), start.getPin().getLogicVersion());
      if (assignment == null) {
        throw createMismatch(streamId, start);
      }
      ByteString release =
          Stream.of(
                  List.of(assignment.getRelease()),
                  Deployments.listShadows(assignment),
                  Baselines.listWithdrawn(assignment, history))
              .flatMap(List::stream)
              .filter(candidate -> check.canReplay(start, candidate))
              .findFirst()
              .orElseThrow(() -> createMismatch(streamId, start));
      references.add(
          ArchiveReference.newBuilder()
              .setFirstPosition(start.getPosition())
              .setHash(
                  start.equals(starts.getLast())
                      ? check.selectResultRelease(
                          start,
                          release,
                          Baselines.fromAssignment(assignment, /* isOpen= */ false, history))
                      : release)
              .build());
    }
    return references;
  }

  private static PinlogException createMismatch(String streamId, StreamRecord start) {
    return new PinlogException(
        ErrorCode.DIGEST_MISMATCH,
        "Stream %s is not archived, because no release of logic version %d replays it from position %d; deploy one that does, or delete the workflow"
            .formatted(streamId, start.getPin().getLogicVersion(), start.getPosition()));
  }
}
