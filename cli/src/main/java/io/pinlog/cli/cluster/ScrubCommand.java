package io.pinlog.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.ScrubReport;
import io.pinlog.api.v1.ScrubStatus;
import io.pinlog.api.v1.SplitPhase;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.Polling;
import io.pinlog.server.http.ApiJson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** {@code pinlog cluster scrub}. */
@Command(
    name = "scrub",
    description = "Verify all stored data now, compare the replicas, and repair what is damaged.")
public final class ScrubCommand extends ClientCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration REBUILD_TIMEOUT = Duration.ofHours(1);
  private static final Duration SPLIT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

  private final Map<Integer, ScrubReport> groupReports = new TreeMap<>();
  private final ScrubReport.Builder total = ScrubReport.newBuilder().setDone(true);

  @Override
  protected void runCommand(PinlogClient client) {
    scrubCluster(
        new ClusterClient(client),
        address -> new ClusterClient(request -> client.executeOnNode(address, request)));
  }

  ScrubReport scrubCluster(ClusterClient cluster, Function<String, ClusterClient> nodeConnector) {
    ClusterMap map = Futures.await(cluster.getClusterMap());
    long scrubId = ThreadLocalRandom.current().nextLong();
    List<String> addresses = map.getNodesList().stream().map(NodeInfo::getAddress).toList();
    Map<String, ScrubStatus> initialStatuses = fetchStatuses(addresses, nodeConnector);
    runScrubs("nodes", addresses, address -> nodeConnector.apply(address).pollNodeScrub(scrubId))
        .forEach((address, report) -> addReport("Node " + address + ": ", report));
    // The child of a split takes over runs that the parent's scrub may not have read.
    while (!listUnscrubbedGroupIds(map).isEmpty()) {
      scrubAndConfirmRepairs(cluster, listUnscrubbedGroupIds(map), scrubId);
      map = waitForSplits(cluster);
    }
    fetchStatuses(initialStatuses.keySet(), nodeConnector)
        .forEach(
            (address, status) ->
                addUnreportedRepairs(
                    address, requireNonNull(initialStatuses.get(address)), status));

    List<String> problems =
        Stream.concat(
                total.getUnrepairedProblemsList().stream(),
                total.getUnverifiedReplicasList().stream())
            .toList();
    List<String> lines = new ArrayList<>();
    lines.add(
        "Scrubbed %d MiB in %d groups on %d nodes: %d repaired, %d not repaired or not verified."
            .formatted(
                total.getScrubbedBytes() >> 20,
                map.getGroupsCount(),
                map.getNodesCount(),
                total.getRepairsCount(),
                problems.size()));
    total.getRepairsList().forEach(repair -> lines.add("Repaired: " + repair));
    lines.addAll(problems);
    if (!problems.isEmpty()) {
      throw new PinlogException(
          total.getUnrepairedProblemsCount() > 0 ? ErrorCode.INTERNAL : ErrorCode.UNAVAILABLE,
          String.join("\n", lines));
    }
    printResult(
        ApiJson.formatMessage(total.build()).retain("scrubbedBytes", "repairs"),
        String.join("\n", lines));
    return total.build();
  }

  /** Omits the nodes that do not answer. */
  private static Map<String, ScrubStatus> fetchStatuses(
      Collection<String> addresses, Function<String, ClusterClient> nodeConnector) {
    Map<String, CompletableFuture<Optional<ScrubStatus>>> requests = new TreeMap<>();
    for (String address : addresses) {
      requests.put(
          address,
          nodeConnector
              .apply(address)
              .getNodeStatus()
              .thenApply(status -> Optional.of(status.getScrub()))
              .orTimeout(STATUS_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              .exceptionally(_ -> Optional.empty()));
    }
    Map<String, ScrubStatus> statuses = new TreeMap<>();
    requests.forEach(
        (address, request) ->
            Futures.await(request).ifPresent(status -> statuses.put(address, status)));
    return statuses;
  }

  /**
   * A leader's report is lost with its leadership, as when it rebuilds its own replica. Its
   * successor finds that replica intact, so only the node's counters have the repair.
   */
  private void addUnreportedRepairs(String address, ScrubStatus initial, ScrubStatus current) {
    long reportedCount =
        total.getRepairsList().stream()
            .filter(
                repair ->
                    repair.startsWith("Node " + address + ": ")
                        || repair.contains(" (" + address + ") "))
            .count();
    long unreportedCount = countRepairs(current) - countRepairs(initial) - reportedCount;
    for (long index = 0; index < unreportedCount; index++) {
      total.addRepairs(
          "Node %s: a repair that no group's report has. The node's last one: %s"
              .formatted(address, current.getLastRepair()));
    }
  }

  private static long countRepairs(ScrubStatus status) {
    return status.getCorruptionCount() + status.getDivergenceCount();
  }

  private List<Integer> listUnscrubbedGroupIds(ClusterMap map) {
    return map.getGroupsList().stream()
        .map(GroupInfo::getGroupId)
        .filter(groupId -> !groupReports.containsKey(groupId))
        .toList();
  }

  private void scrubAndConfirmRepairs(ClusterClient cluster, List<Integer> groupIds, long scrubId) {
    List<Integer> repairedGroupIds = scrubGroups(cluster, groupIds, scrubId);
    if (!repairedGroupIds.isEmpty()) {
      // Comparing the replicas again confirms the rebuilds.
      new StatusPoller(cluster, this::printProgress, REBUILD_TIMEOUT)
          .waitUntilDone(status -> findRebuild(status, repairedGroupIds));
      scrubGroups(cluster, repairedGroupIds, scrubId + 1)
          .forEach(
              groupId ->
                  total.addUnrepairedProblems(
                      "Group " + groupId + " needed another rebuild after the first"));
    }
  }

  /** Returns a map that has the child of every split that preceded the end of a group's scrub. */
  private ClusterMap waitForSplits(ClusterClient cluster) {
    long deadlineNanos = System.nanoTime() + SPLIT_TIMEOUT.toNanos();
    while (true) {
      ClusterMap map = Futures.await(cluster.getClusterMap());
      List<Integer> groupIds =
          map.getGroupsList().stream()
              .filter(this::hasUnlistedChild)
              .map(GroupInfo::getGroupId)
              .toList();
      if (groupIds.isEmpty()) {
        return map;
      } else if (System.nanoTime() - deadlineNanos > 0) {
        total.addUnverifiedReplicas(
            "Not verified: the splits of groups %s did not end within %d s"
                .formatted(groupIds, SPLIT_TIMEOUT.toSeconds()));
        return map;
      }
      Polling.sleepFor(POLL_INTERVAL);
    }
  }

  private boolean hasUnlistedChild(GroupInfo group) {
    ScrubReport report = groupReports.get(group.getGroupId());
    if (report == null) {
      return false;
    }
    // A leader of a release before 0.5.0 reports no slots.
    return report.hasSlots()
        ? Slots.countSlots(report.getSlots()) < Slots.countSlots(group.getSlots())
        : group.getSplitPhase() != SplitPhase.SPLIT_NONE;
  }

  /** Returns the IDs of the groups in which a rebuild has started. */
  private List<Integer> scrubGroups(ClusterClient cluster, List<Integer> groupIds, long scrubId) {
    List<Integer> repairedGroupIds = new ArrayList<>();
    runScrubs("groups", groupIds, groupId -> cluster.pollGroupScrub(groupId, scrubId))
        .forEach(
            (groupId, report) -> {
              groupReports.put(groupId, report);
              addReport("Group " + groupId + ": ", report);
              if (report.getRepairsCount() > 0) {
                repairedGroupIds.add(groupId);
              }
            });
    return repairedGroupIds;
  }

  /** Polls the scrubs of all {@code subjects} concurrently, until each is done or has failed. */
  private <T extends Comparable<T>> Map<T, ScrubReport> runScrubs(
      String description, List<T> subjects, Function<T, CompletableFuture<ScrubReport>> poller) {
    Map<T, ScrubReport> reports = new TreeMap<>();
    int printedCount = -1;
    while (reports.size() < subjects.size()) {
      if (reports.size() != printedCount) {
        printedCount = reports.size();
        printProgress("Scrubbed %d of %d %s".formatted(printedCount, subjects.size(), description));
      }
      Map<T, CompletableFuture<ScrubReport>> polls = new TreeMap<>();
      subjects.stream()
          .filter(subject -> !reports.containsKey(subject))
          .forEach(
              subject ->
                  polls.put(
                      subject,
                      poller.apply(subject).exceptionally(ScrubCommand::createFailureReport)));
      Polling.sleepFor(POLL_INTERVAL);
      polls.forEach((subject, poll) -> reports.put(subject, Futures.await(poll)));
      reports.values().removeIf(report -> !report.getDone());
    }
    return reports;
  }

  private void addReport(String prefix, ScrubReport report) {
    total.setScrubbedBytes(total.getScrubbedBytes() + report.getScrubbedBytes());
    report.getRepairsList().forEach(repair -> total.addRepairs(prefix + repair));
    report
        .getUnrepairedProblemsList()
        .forEach(problem -> total.addUnrepairedProblems(prefix + problem));
    report
        .getUnverifiedReplicasList()
        .forEach(reason -> total.addUnverifiedReplicas(prefix + reason));
  }

  private static ScrubReport createFailureReport(Throwable error) {
    return ScrubReport.newBuilder()
        .setDone(true)
        .addUnverifiedReplicas("Not verified: " + PinlogException.from(error).getMessage())
        .build();
  }

  private static Optional<String> findRebuild(ClusterStatus status, List<Integer> groupIds) {
    return status.getNodesList().stream()
        .flatMap(node -> node.getReplicasList().stream())
        .filter(replica -> replica.getRecovering() && groupIds.contains(replica.getGroupId()))
        .map(replica -> "the rebuild of group " + replica.getGroupId())
        .findFirst();
  }
}
