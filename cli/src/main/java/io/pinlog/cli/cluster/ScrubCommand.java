package io.pinlog.cli.cluster;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.ScrubReport;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.Polling;
import io.pinlog.server.http.ApiJson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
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

  private final ScrubReport.Builder total = ScrubReport.newBuilder().setDone(true);

  @Override
  protected void runCommand(PinlogClient client) {
    ClusterClient cluster = new ClusterClient(client);
    ClusterMap map = Futures.await(cluster.getClusterMap());
    long scrubId = ThreadLocalRandom.current().nextLong();
    runScrubs(
            "nodes",
            map.getNodesList().stream().map(NodeInfo::getAddress).toList(),
            address ->
                new ClusterClient(request -> client.executeOnNode(address, request))
                    .pollNodeScrub(scrubId))
        .forEach((address, report) -> addReport("Node " + address + ": ", report));
    List<Integer> repairedGroupIds =
        scrubGroups(
            cluster, map.getGroupsList().stream().map(GroupInfo::getGroupId).toList(), scrubId);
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
  }

  /** Returns the IDs of the groups in which a rebuild has started. */
  private List<Integer> scrubGroups(ClusterClient cluster, List<Integer> groupIds, long scrubId) {
    List<Integer> repairedGroupIds = new ArrayList<>();
    runScrubs("groups", groupIds, groupId -> cluster.pollGroupScrub(groupId, scrubId))
        .forEach(
            (groupId, report) -> {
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
