package io.pinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.PurgeReport;
import io.pinlog.api.v1.Response;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PurgePollerTest {
  @Test
  @Timeout(60)
  void namesALeaderlessGroupWhileItsPreparationIsUnanswered() throws Exception {
    GroupInfo group = GroupInfo.newBuilder().setGroupId(1).build();
    CompletableFuture<Response> preparation = new CompletableFuture<>();
    RequestExecutor executor =
        request -> {
          Response.Builder response = Response.newBuilder();
          if (request.hasRetention()) {
            return preparation;
          } else if (request.getCluster().hasGetClusterMap()) {
            response
                .getClusterBuilder()
                .getClusterMapBuilder()
                .setFeatureLevel(FeatureLevels.THIRD_LEVEL)
                .addGroups(group);
          } else if (request.getCluster().hasGetClusterStatus()) {
            response
                .getClusterBuilder()
                .getClusterStatusBuilder()
                .addGroupsBuilder()
                .setGroup(group);
          } else if (request.getCluster().hasPurge()) {
            response.getClusterBuilder().getPurgeBuilder().setDone(true);
          }
          return CompletableFuture.completedFuture(response.build());
        };
    CompletableFuture<PurgeReport> firstReport = new CompletableFuture<>();
    CompletableFuture<PurgeReport> purge =
        new PurgePoller(executor, "id", firstReport::complete).runPurge();
    assertThat(firstReport.get().getProblemsList()).containsExactly("Group 1 has no leader");

    preparation.complete(Response.getDefaultInstance());
    assertThat(purge.get().getDone()).isTrue();
  }
}
