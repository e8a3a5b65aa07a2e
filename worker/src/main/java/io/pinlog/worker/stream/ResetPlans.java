package io.pinlog.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.reset.ResetPlanner;
import io.pinlog.engine.reset.ResetTarget;
import io.pinlog.worker.logic.HistoryReplayer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one reset has computed from its stream's history. A long history is read outside of the
 * stream's queue, so that its signals do not wait. The target is then that of the history at the
 * start of the reset, and the records that were appended since are reapplied.
 *
 * <p>Every method blocks. One thread at a time uses an instance.
 */
final class ResetPlans {
  private static final long MAX_QUEUED_RECORD_COUNT = 10_000;
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  /** A shorter history is not measured, and a shorter remainder is read in the queue. */
  private static final long SHORT_RECORD_COUNT = 256;

  /** A stream that grows faster than it is read must not keep its reset from ending. */
  private static final int MAX_ROUND_COUNT = 8;

  private record Plan(ResetPlanner planner, long nextPosition) {}

  private final StreamServices services;
  private final ResetWorkflowRequest request;
  private final Map<ByteString, Plan> plansByRelease = new HashMap<>();
  private final Set<ByteString> outdatedShadows = new HashSet<>();
  private @Nullable Deployment deployment;
  private @Nullable ResetTarget target;

  /** The head's next position at the start of the reset, and at its last turn in the queue. */
  private long startPosition;

  private long endPosition;
  private int roundCount;

  ResetPlans(StreamServices services, ResetWorkflowRequest request) {
    this.services = services;
    this.request = request;
  }

  /** Returns whether {@link #readHistory} must run before the reset's next turn in the queue. */
  boolean beginTurn(Deployment current, long nextPosition) {
    endPosition = nextPosition;
    if (!current.equals(deployment)) {
      deployment = current;
      outdatedShadows.clear();
      plansByRelease.clear();
    }
    if (roundCount == 0) {
      startPosition = nextPosition;
      target = null;
      outdatedShadows.clear();
      plansByRelease.clear();
      return isHistoryLong();
    }
    return roundCount < MAX_ROUND_COUNT
        && listReleases().stream()
            .map(plansByRelease::get)
            .anyMatch(
                plan -> plan == null || endPosition - plan.nextPosition() > SHORT_RECORD_COUNT);
  }

  /** Advances the plans to the head of the last turn. */
  void readHistory() {
    roundCount++;
    for (ByteString release : listReleases()) {
      Plan plan = advanceUnlessOutdated(release);
      if (plan != null) {
        plansByRelease.put(release, plan);
      }
    }
  }

  /** Returns the position from which records were appended after the start of the reset. */
  long getStartPosition() {
    return startPosition;
  }

  ResetTarget getTarget() {
    if (target == null) {
      target = ResetTarget.findTarget(request, scanRecords(0, startPosition).iterator());
    }
    return target;
  }

  /** Returns null if the target's logic version is not served. */
  @Nullable VersionAssignment findAssignment() {
    VersionAssignment assignment =
        Deployments.findAssignment(
            requireNonNull(deployment),
            StreamIds.getType(request.getStreamId()),
            getTarget().pin().getLogicVersion());
    return assignment == null || assignment.getRetiring() ? null : assignment;
  }

  /** Returns a planner that has every record of the turn. It is not used again. */
  ResetPlanner takePlanner(ByteString release) {
    return advancePlan(release).planner();
  }

  /** Like {@link #takePlanner}, but null for a former shadow that cannot replay the history. */
  @Nullable ResetPlanner takeShadowPlanner(ByteString release) {
    Plan plan = outdatedShadows.contains(release) ? null : advanceUnlessOutdated(release);
    return plan == null ? null : plan.planner();
  }

  /** A former shadow has not executed the steps since its takeover ended. */
  private @Nullable Plan advanceUnlessOutdated(ByteString release) {
    try {
      return advancePlan(release);
    } catch (PinlogException e) {
      VersionAssignment assignment = requireNonNull(findAssignment());
      if (!HistoryReplayer.isDivergence(e)
          || release.equals(assignment.getRelease())
          || release.equals(assignment.getShadowRelease())) {
        throw e;
      }
      outdatedShadows.add(release);
      return null;
    }
  }

  private boolean isHistoryLong() {
    if (endPosition <= SHORT_RECORD_COUNT || endPosition > MAX_QUEUED_RECORD_COUNT) {
      return endPosition > MAX_QUEUED_RECORD_COUNT;
    }
    long byteCount = 0;
    for (var records = scanRecords(0, endPosition).iterator();
        byteCount <= MAX_QUEUED_BYTES && records.hasNext(); ) {
      byteCount += records.next().getSerializedSize();
    }
    return byteCount > MAX_QUEUED_BYTES;
  }

  private List<ByteString> listReleases() {
    VersionAssignment assignment = findAssignment();
    return assignment == null
        ? List.of()
        : Stream.concat(
                Stream.of(assignment.getRelease()), Deployments.listShadows(assignment).stream())
            .filter(release -> !outdatedShadows.contains(release))
            .toList();
  }

  /** Removes the plan first, because a failure leaves its planner at an unknown position. */
  private Plan advancePlan(ByteString release) {
    Plan plan = plansByRelease.remove(release);
    ResetPlanner planner = plan == null ? createPlanner(release) : plan.planner();
    scanRecords(plan == null ? 0 : plan.nextPosition(), endPosition).forEach(planner::addRecord);
    return new Plan(planner, endPosition);
  }

  private ResetPlanner createPlanner(ByteString release) {
    ResetTarget restoredRecord = getTarget();
    StreamHead targetHead = StoredStates.createHead(request.getStreamId(), restoredRecord);
    new StoredStates(services, requireNonNull(deployment)).checkState(targetHead, release);
    if (release.equals(requireNonNull(findAssignment()).getRelease())) {
      new ResetSourceCheck(services, requireNonNull(deployment), targetHead).checkStoredStates();
    }
    ResetPlanner planner =
        new ResetPlanner(
            request,
            restoredRecord,
            services.replayer().startPrefix(targetHead, release).replayToHead().getInstance(),
            new ResetInputs(services, request.getStreamId(), requireNonNull(deployment)));
    planner.setFirstConcurrentPosition(startPosition);
    return planner;
  }

  private Stream<StreamRecord> scanRecords(long fromPosition, long toPosition) {
    return fromPosition == toPosition
        ? Stream.empty()
        : services
            .store()
            .scanRecords(request.getStreamId(), fromPosition)
            .limit(toPosition - fromPosition);
  }
}
