package io.pinlog.server.scrub;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReplicaScrubRequest;
import io.pinlog.api.v1.ReplicaScrubResult;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.ScrubProgress;
import io.pinlog.api.v1.ScrubReport;
import io.pinlog.api.v1.ScrubVerdict;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.replica.Replica;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One comparison of the voters, at one marker. It needs leadership only to append the marker. */
final class PartScrub {
  /** One lost poll does not exclude a replica. */
  private static final int MAX_FAILED_POLL_COUNT = 5;

  private final ScrubHost host;
  private final Replica<?> replica;
  private final ScrubThrottle throttle;
  private final int groupId;
  private final List<Long> voterIds;
  private final long markerId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private final Map<Long, ReplicaScrubResult> results = new TreeMap<>();
  private final Map<Long, String> lastErrors = new TreeMap<>();
  private boolean replicaBusy;

  PartScrub(ScrubHost host, Replica<?> replica, ScrubThrottle throttle) {
    this.host = host;
    this.replica = replica;
    this.throttle = throttle;
    groupId = replica.getStatus().groupId();
    voterIds = replica.getStatus().configuration().voters();
  }

  /**
   * Collects the voters' results. Blocks. Throws {@link PinlogException} if the marker cannot be
   * committed.
   *
   * @param awaitsRepairs whether to give up, and return false, if a replica is being repaired
   */
  boolean compareReplicas(SlotRange slots, boolean awaitsRepairs) {
    Set<Long> preparedIds =
        sendRequests(
                voterIds,
                _ -> createRequest().setPrepare(Empty.getDefaultInstance()).setSlots(slots))
            .keySet();
    if (awaitsRepairs && replicaBusy) {
      return false;
    }
    commitMarker();
    Map<Long, Integer> failedPollCounts = new HashMap<>();
    preparedIds.forEach(nodeId -> failedPollCounts.put(nodeId, 0));
    throttle.waitUntil(() -> pollResults(failedPollCounts) || (awaitsRepairs && replicaBusy));
    return !awaitsRepairs || !replicaBusy;
  }

  /** Returns whether every voter has a result, and none a problem. */
  boolean isClean() {
    return results.size() == voterIds.size()
        && results.values().stream().allMatch(ReplicaScrubResult::hasHash)
        && results.values().stream().map(ReplicaScrubResult::getHash).distinct().count() == 1;
  }

  /**
   * Starts the repairs, and returns the report.
   *
   * @param progress null after the last part
   * @param unrepaired by node ID, the verdict of an earlier part that the last one must not clear
   */
  ScrubReport sendVerdicts(@Nullable ScrubProgress progress, Map<Long, ScrubVerdict> unrepaired) {
    ReplicaComparison comparison = new ReplicaComparison(voterIds.size(), results.values());
    Set<Long> notifiedIds =
        sendRequests(
                results.keySet(),
                nodeId -> {
                  ScrubVerdict verdict =
                      comparison.createVerdict(requireNonNull(results.get(nodeId)));
                  if (verdict.getRebuild()) {
                    unrepaired.remove(nodeId);
                  } else if (!verdict.getProblem().isEmpty()) {
                    unrepaired.putIfAbsent(nodeId, verdict);
                  }
                  ReplicaScrubRequest.Builder request =
                      createRequest().setVerdict(unrepaired.getOrDefault(nodeId, verdict));
                  return progress == null ? request : request.setProgress(progress);
                })
            .keySet();
    return createReport(comparison, notifiedIds);
  }

  private void commitMarker() {
    RequestBatch marker =
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .setMarkerId(markerId)
            .build();
    try {
      throttle.awaitResult(replica.proposeCommand(marker.toByteArray()));
    } catch (PinlogException e) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Cannot start a scrub of group " + groupId + ": " + e.getMessage(),
          e);
    }
  }

  /** Polls the nodes in {@code failedPollCounts}, and returns whether none is left to wait for. */
  private boolean pollResults(Map<Long, Integer> failedPollCounts) {
    failedPollCounts.replaceAll((_, count) -> count + 1);
    sendRequests(
            failedPollCounts.keySet(),
            _ -> createRequest().setGetResult(Empty.getDefaultInstance()))
        .forEach(
            (nodeId, result) -> {
              failedPollCounts.put(nodeId, 0);
              if (result.getDone()) {
                results.put(nodeId, result);
                failedPollCounts.remove(nodeId);
              }
            });
    failedPollCounts.values().removeIf(count -> count >= MAX_FAILED_POLL_COUNT);
    return failedPollCounts.isEmpty();
  }

  private ScrubReport createReport(ReplicaComparison comparison, Set<Long> notifiedIds) {
    ScrubReport.Builder report = ScrubReport.newBuilder().setDone(true);
    comparison.findMajorityHash().ifPresent(report::setHash);
    for (long nodeId : voterIds) {
      String subject = "The replica on node " + host.describeNode(nodeId) + " ";
      ReplicaScrubResult result = results.get(nodeId);
      if (result == null) {
        report.addUnverifiedReplicas(subject + "was not verified: " + lastErrors.get(nodeId));
        continue;
      }
      report
          .setLogIndex(result.getLogIndex())
          .setScrubbedBytes(report.getScrubbedBytes() + result.getScrubbedBytes());
      ScrubVerdict verdict = comparison.createVerdict(result);
      if (verdict.getRebuild() && notifiedIds.contains(nodeId)) {
        report.addRepairs(subject + verdict.getProblem());
      } else if (!verdict.getProblem().isEmpty()) {
        report.addUnrepairedProblems(subject + verdict.getProblem());
      }
    }
    return report.build();
  }

  private ReplicaScrubRequest.Builder createRequest() {
    return ReplicaScrubRequest.newBuilder().setGroupId(groupId).setMarkerId(markerId);
  }

  /** Sends the requests concurrently, and returns the successful responses by node ID. */
  private Map<Long, ReplicaScrubResult> sendRequests(
      Collection<Long> nodeIds, Function<Long, ReplicaScrubRequest.Builder> requestFactory) {
    Map<Long, CompletableFuture<ReplicaScrubResult>> futures = new TreeMap<>();
    nodeIds.forEach(
        nodeId ->
            futures.put(nodeId, host.sendRequest(nodeId, requestFactory.apply(nodeId).build())));
    Map<Long, ReplicaScrubResult> responses = new TreeMap<>();
    futures.forEach(
        (nodeId, future) -> {
          try {
            responses.put(nodeId, throttle.awaitResult(future));
          } catch (PinlogException e) {
            lastErrors.put(nodeId, e.getFailure().getMessage());
            replicaBusy |= e.getCode() == ReplicaScrub.BUSY_CODE;
          }
        });
    return responses;
  }
}
