package io.pinlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterResponse;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.ClusterClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups 1 and 2 each split during their scrub. */
final class ScrubCommandTest {
  private static final int GROUP_COUNT = 3;

  private final List<Integer> scrubbedGroupIds = new ArrayList<>();
  private int listedGroupCount = 1;
  private int outdatedReadCount;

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
