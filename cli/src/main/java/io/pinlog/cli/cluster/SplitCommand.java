package io.pinlog.cli.cluster;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog cluster split}. */
@Command(name = "split", description = "Split a partition into two halves while it keeps serving.")
public final class SplitCommand extends ClientCommand {
  @Parameters(
      paramLabel = "GROUP",
      description = "The partition's group ID, as in `cluster status`.")
  private int groupId;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Stop waiting after this long without progress. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 300;

  record SplitJson(int parentGroupId, int childGroupId, int childStartSlot) {}

  @Override
  protected void runCommand(PinlogClient client) {
    ClusterClient cluster = new ClusterClient(client);
    GroupInfo parent = selectGroup(Futures.await(cluster.listPartitions()).stream());
    StatusPoller poller =
        new StatusPoller(cluster, this::printProgress, Duration.ofSeconds(timeoutSeconds));
    long mapVersion = poller.retryRequest(() -> cluster.splitPartition(parent)).getVersion();
    ClusterStatus result =
        poller.waitUntilDone(
            status ->
                status.getMapVersion() < mapVersion
                    ? Optional.of("map version " + mapVersion + " to spread")
                    : describePendingStep(selectGroup(status)));
    if (selectGroup(result).getSlots().equals(parent.getSlots())) {
      String refusal = selectGroup(result).getSplitRefusal();
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Cannot split group %d: %s"
              .formatted(groupId, refusal.isEmpty() ? "its leader has logged the cause" : refusal));
    }
    GroupInfo child = Splits.listHalves(parent).getLast();
    SlotRange slots = child.getSlots();
    printResult(
        new SplitJson(groupId, child.getGroupId(), slots.getStart()),
        "Split group %d. The new group %d has slots %d-%d."
            .formatted(groupId, child.getGroupId(), slots.getStart(), slots.getEnd() - 1));
  }

  private static Optional<String> describePendingStep(GroupInfo group) {
    return switch (group.getSplitPhase()) {
      case SPLIT_NONE -> Optional.empty();
      case SPLIT_REQUESTED -> Optional.of("every replica of the partition to be caught up");
      default -> Optional.of("a majority of the new partition's replicas");
    };
  }

  private GroupInfo selectGroup(ClusterStatus status) {
    return selectGroup(status.getGroupsList().stream().map(GroupStatus::getGroup));
  }

  private GroupInfo selectGroup(Stream<GroupInfo> groups) {
    return groups
        .filter(group -> group.getGroupId() == groupId)
        .findAny()
        .orElseThrow(
            () ->
                new PinlogException(
                    ErrorCode.NOT_FOUND,
                    "Expected the group ID of a partition in `pinlog cluster status`, found "
                        + groupId));
  }
}
