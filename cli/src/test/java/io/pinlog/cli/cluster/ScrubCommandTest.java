package io.pinlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterResponse;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ScrubStatus;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.ClusterClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ScrubCommandTest {
  private static final int GROUP_COUNT = 3;

  private final List<Integer> scrubbedGroupIds = new ArrayList<>();
  private int listedGroupCount = 1;
  private int outdatedReadCount;

  /** Groups 1 and 2 each split during their scrub. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void scrubsTheChildrenOfConcurrentSplits(int outdatedReadsPerSplit) {
    ClusterClient cluster =
        new ClusterClient(
            request ->
                CompletableFuture.completedFuture(executeRequest(request, outdatedReadsPerSplit)));

    new ScrubCommand().scrubCluster(cluster, _ -> cluster);

    assertThat(scrubbedGroupIds).containsExactly(1, 2, 3);
  }

  /** A leader that rebuilds its own replica loses its leadership, and its report with it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsEachRepairOnceWhetherOrNotAReportHasIt(boolean isReported) {
    String address = "127.0.0.1:7400";
    ScrubStatus.Builder status = ScrubStatus.newBuilder().setCorruptionCount(5);
    ClusterClient cluster =
        new ClusterClient(
            request -> {
              Response.Builder response = Response.newBuilder();
              ClusterResponse.Builder answer = response.getClusterBuilder();
              if (request.getCluster().hasGetNodeStatus()) {
                answer.getNodeStatusBuilder().setScrub(status);
              } else if (request.getCluster().hasGetClusterMap()) {
                answer.getClusterMapBuilder().addNodesBuilder().setAddress(address);
                answer.getClusterMapBuilder().addGroupsBuilder().setGroupId(1);
              } else if (request.getCluster().hasScrub()) {
                answer.getScrubBuilder().setDone(true);
                if (request.getGroupId() == 1 && status.getLastRepair().isEmpty()) {
                  status.setCorruptionCount(6).setLastRepair("The replica of group 1 is corrupt");
                  if (isReported) {
                    answer
                        .getScrubBuilder()
                        .addRepairs("The replica on node 1 (%s) is corrupt".formatted(address));
                  }
                }
              }
              return CompletableFuture.completedFuture(response.build());
            });

    assertThat(new ScrubCommand().scrubCluster(cluster, _ -> cluster).getRepairsList())
        .singleElement()
        .asString()
        .contains(address, "is corrupt");
  }

  private Response executeRequest(Request request, int outdatedReadsPerSplit) {
    ClusterResponse.Builder response = ClusterResponse.newBuilder();
    if (request.getCluster().hasScrub()) {
      scrubbedGroupIds.add(request.getGroupId());
      outdatedReadCount = outdatedReadsPerSplit;
      response
          .getScrubBuilder()
          .setDone(true)
          .setSlots(computeSlots(request.getGroupId(), GROUP_COUNT));
    } else {
      if (outdatedReadCount-- <= 0) {
        listedGroupCount = Math.min(GROUP_COUNT, scrubbedGroupIds.size() + 1);
      }
      ClusterMap.Builder map = response.getClusterMapBuilder();
      for (int groupId = 1; groupId <= listedGroupCount; groupId++) {
        map.addGroups(
            GroupInfo.newBuilder()
                .setGroupId(groupId)
                .setSlots(computeSlots(groupId, listedGroupCount)));
      }
    }
    return Response.newBuilder().setCluster(response).build();
  }

  private static SlotRange computeSlots(int groupId, int groupCount) {
    return Slots.createRange(
        Slots.COUNT - (Slots.COUNT >> (groupId - 1)),
        groupId == groupCount ? Slots.COUNT : Slots.COUNT - (Slots.COUNT >> groupId));
  }
}
