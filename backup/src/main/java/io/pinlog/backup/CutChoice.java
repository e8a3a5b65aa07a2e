package io.pinlog.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.HoldRequest;
import io.pinlog.api.v1.HoldRequest.Step;
import io.pinlog.api.v1.HoldResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/**
 * One attempt to choose a commit in each partition, so that together they are consistent.
 *
 * <p>The cluster's state at an instant between the first two rounds of requests is such a cut. The
 * third round covers everything on which a commit of the second can depend. So the cut starts at
 * the second round, is lowered below each signal that lacks a dependency, and never falls below
 * that instant. Not thread-safe; blocks.
 */
final class CutChoice implements AutoCloseable {
  /** Below the time after which a leader ends a hold. */
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);

  enum Outcome {
    CHOSEN,
    CONFIGURATION_CHANGED,
    /** A deletion removes the records on which others depend, and its steps span partitions. */
    STREAM_DELETED
  }

  final long holdId = NodeRequests.createId();
  private final NodeRequests nodes;
  private final List<GroupInfo> partitions;
  private Map<Integer, Long> cut = Map.of();

  CutChoice(NodeRequests nodes, List<GroupInfo> partitions) {
    this.nodes = nodes;
    this.partitions = partitions;
  }

  /** Fails with {@code NOT_FOUND} if a leader changes meanwhile. */
  Outcome chooseCut() {
    List<HoldResponse> low = runStep(Step.OPEN);
    List<HoldResponse> middle = runStep(Step.POLL);
    List<HoldResponse> high = runStep(Step.SEAL);
    if (hasChanged(low, high, partition -> partition.getCatalog().getConfigurationIndex())) {
      return Outcome.CONFIGURATION_CHANGED;
    } else if (hasChanged(low, high, BackupResponse::getLastDeletionIndex)) {
      return Outcome.STREAM_DELETED;
    }
    Map<Integer, NavigableSet<Long>> commitIndexes = new HashMap<>();
    Map<Integer, Long> maximum = new HashMap<>();
    SignalDependencies dependencies =
        new SignalDependencies(
            (groupId, logIndex) ->
                requireNonNull(requireNonNull(commitIndexes.get(groupId)).lower(logIndex)));
    for (int index = 0; index < partitions.size(); index++) {
      int groupId = partitions.get(index).getGroupId();
      commitIndexes.put(groupId, new TreeSet<>(high.get(index).getCommitIndexesList()));
      maximum.put(groupId, middle.get(index).getPartition().getLogIndex());
      high.get(index).getEventsList().forEach(event -> dependencies.addEvent(groupId, event));
    }
    cut = dependencies.findConsistentCut(maximum);
    return Outcome.CHOSEN;
  }

  /** Has the leaders keep only the chosen commits, and returns each one's catalog and log index. */
  List<BackupResponse> selectCommits() {
    // The catalogs of a thousand partitions have the same deployments, which can be large.
    Interner<Deployment> deployments = Interners.newStrongInterner();
    return Parallel.mapConcurrently(
        partitions,
        partition -> {
          BackupResponse.Builder commit =
              sendStep(partition, Step.SELECT, STEP_TIMEOUT).getPartition().toBuilder();
          for (var application : commit.getCatalogBuilder().getApplicationsBuilderList()) {
            List<Deployment> shared =
                application.getDeploymentsList().stream().map(deployments::intern).toList();
            application.clearDeployments().addAllDeployments(shared);
          }
          return commit.build();
        });
  }

  @Override
  public void close() {
    Parallel.runConcurrently(
        partitions,
        partition -> {
          try {
            sendStep(partition, Step.RELEASE, RELEASE_TIMEOUT);
          } catch (PinlogException _) {
            // The hold expires instead.
          }
        });
  }

  /** Returns whether another attempt can succeed after {@code error}. */
  static boolean canRepeat(PinlogException error) {
    return error.isRetryable()
        || error.getCode() == ErrorCode.NOT_FOUND
        || error.getCode() == ErrorCode.WRONG_PARTITION;
  }

  private List<HoldResponse> runStep(Step step) {
    return Parallel.mapConcurrently(
        partitions, partition -> sendStep(partition, step, STEP_TIMEOUT));
  }

  private HoldResponse sendStep(GroupInfo partition, Step step, Duration timeout) {
    HoldRequest.Builder request =
        HoldRequest.newBuilder()
            .setHoldId(holdId)
            .setStep(step)
            .setClientFeatureLevel(FeatureLevels.CURRENT_BUILD.getMaxFeatureLevel())
            .setLogIndex(cut.getOrDefault(partition.getGroupId(), 0L));
    return nodes
        .callLeader(partition, BackupRequest.newBuilder().setHold(request), timeout)
        .getHold();
  }

  private static boolean hasChanged(
      List<HoldResponse> low, List<HoldResponse> high, ToLongFunction<BackupResponse> field) {
    return !listValues(low, field).equals(listValues(high, field));
  }

  private static List<Long> listValues(
      List<HoldResponse> responses, ToLongFunction<BackupResponse> field) {
    return responses.stream().map(response -> field.applyAsLong(response.getPartition())).toList();
  }
}
