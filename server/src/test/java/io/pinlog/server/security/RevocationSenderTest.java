package io.pinlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RevocationSenderTest {
  private static final int CHILD_ID = Splits.computeChildId(Splits.getUpperHalf(Slots.ALL));

  private final Set<Integer> leaderlessGroupIds = new HashSet<>();
  private final List<Integer> committedGroupIds = new ArrayList<>();
  private final RevocationSender sender =
      new RevocationSender(
          this::executeRequest,
          address ->
              _ ->
                  address.equals("stopped")
                      ? createFailure(ErrorCode.UNAVAILABLE)
                      : CompletableFuture.completedFuture(Response.getDefaultInstance()));

  @Test
  void reachesBothHalvesOfASplitAndNamesAStoppedNode() {
    assertThat(sender.sendRevocations(List.of("key"))).containsExactly("stopped");

    assertThat(committedGroupIds).containsExactly(0, 1, CHILD_ID);
  }

  @Test
  void failsAndNamesAGroupWithoutALeader() {
    leaderlessGroupIds.add(1);

    assertThatThrownBy(() -> sender.sendRevocations(List.of("key")))
        .hasMessageContaining("groups [1] have not committed");
  }

  /** The map predates the split of its only partition. */
  private CompletableFuture<Response> executeRequest(Request request) {
    Response.Builder response = Response.newBuilder();
    if (request.hasCluster()) {
      var map = response.getClusterBuilder().getClusterMapBuilder();
      map.setFeatureLevel(FeatureLevels.FOURTH_LEVEL).addGroupsBuilder();
      map.addGroupsBuilder().setGroupId(1).setSlots(Slots.ALL);
      map.addNodesBuilder().setAddress("running");
      map.addNodesBuilder().setAddress("stopped");
    } else if (leaderlessGroupIds.contains(request.getGroupId())) {
      return createFailure(ErrorCode.UNAVAILABLE);
    } else if (request.getPartitionSlots().equals(Slots.ALL)) {
      return createFailure(ErrorCode.WRONG_PARTITION);
    } else {
      committedGroupIds.add(request.getGroupId());
    }
    return CompletableFuture.completedFuture(response.build());
  }

  private static CompletableFuture<Response> createFailure(ErrorCode code) {
    return CompletableFuture.failedFuture(new PinlogException(code, "Injected failure"));
  }
}
