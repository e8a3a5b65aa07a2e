package io.pinlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ClusterResponse;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponseFilterTest {
  @Test
  void hidesDiskUseByStreamTypeFromATokenForSomeApplications() {
    NodeStatus.Builder node = NodeStatus.newBuilder();
    node.getDiskUsageBuilder().setStoredBytes(7).addStreamTypesBuilder().setStreamType("ledger");
    Identity scopedCaller = Identity.newBuilder().addApplications("freight").build();
    for (ClusterResponse.Builder status :
        List.of(
            ClusterResponse.newBuilder().setNodeStatus(node),
            ClusterResponse.newBuilder()
                .setClusterStatus(ClusterStatus.newBuilder().addNodes(node)))) {
      Response response = Response.newBuilder().setCluster(status).build();
      assertThat(ResponseFilter.filterResponse(Identity.getDefaultInstance(), response))
          .isEqualTo(response);
      assertThat(ResponseFilter.filterResponse(scopedCaller, response).toString())
          .contains("stored_bytes: 7")
          .doesNotContain("ledger");
    }
  }
}
