package io.pinlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.Response;
import io.pinlog.client.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PeerRevocationsTest {
  private static final long LOST_NODE_ID = 4;

  private final List<String> askedAddresses = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"1", "2", "3", "5"})
  void oneNodeThatKnowsTheRevocationRefusesTheToken(String address) {
    assertThatThrownBy(() -> checkToken(address)).hasMessageContaining("Token old is revoked");
  }

  @Test
  void nodesThatDoNotAnswerRefuseNothing() {
    checkToken("none");
    assertThat(askedAddresses).containsExactly("1", "2", "3", "5");
  }

  private void checkToken(String refusingAddress) {
    ClusterMap.Builder map =
        ClusterMap.newBuilder()
            .addGroups(GroupInfo.newBuilder().addAllReplicaNodeIds(List.of(1L, 2L, 3L)))
            .addGroups(
                GroupInfo.newBuilder().setGroupId(1).addAllReplicaNodeIds(List.of(3L, 4L, 5L)));
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      map.addNodes(NodeInfo.newBuilder().setNodeId(nodeId).setAddress(Integer.toString(nodeId)));
    }
    PeerRevocations peers =
        new PeerRevocations(
            address ->
                request -> {
                  askedAddresses.add(address);
                  return CompletableFuture.<Response>failedFuture(
                      address.equals(refusingAddress)
                          ? PeerRevocations.createRefusal(request.getTokenName())
                          : new PinlogException(ErrorCode.UNAVAILABLE, "The node is down"));
                });
    Futures.await(peers.checkToken(map.build(), LOST_NODE_ID, "old"));
  }
}
