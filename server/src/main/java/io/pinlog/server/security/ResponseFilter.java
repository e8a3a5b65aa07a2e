package io.pinlog.server.security;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.pinlog.api.Failures;
import io.pinlog.api.v1.ConsumerGroupList;
import io.pinlog.api.v1.ConsumerGroupResult;
import io.pinlog.api.v1.ConsumerGroupStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ResponseBatch;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Removes the applications outside a token's scope from the responses that list applications. */
public final class ResponseFilter {
  private ResponseFilter() {}

  public static Response filterResponse(Identity caller, Response response) {
    List<String> scope = caller.getApplicationsList();
    if (scope.isEmpty()) {
      return response;
    } else if (response.hasFanOut()) {
      return response.toBuilder()
          .setFanOut(
              ResponseBatch.newBuilder()
                  .addAllResponses(
                      Lists.transform(
                          response.getFanOut().getResponsesList(),
                          relayed -> filterResponse(caller, relayed))))
          .build();
    } else if (response.getDeploy().hasManifest()
        && !scope.contains(response.getDeploy().getManifest().getApplication())) {
      return Failures.createResponse(
          ErrorCode.PERMISSION_DENIED,
          "Token %s: expected a release of the applications %s, found one of %s"
              .formatted(
                  caller.getName(), scope, response.getDeploy().getManifest().getApplication()));
    } else if (response.getDeploy().hasApplications()) {
      Response.Builder filtered = response.toBuilder();
      filtered
          .getDeployBuilder()
          .getApplicationsBuilder()
          .clearApplications()
          .addAllApplications(
              Iterables.filter(
                  response.getDeploy().getApplications().getApplicationsList(),
                  state -> scope.contains(state.getDeployment().getApplication())));
      return filtered.build();
    } else if (response.getCluster().hasClusterStatus()) {
      Response.Builder filtered = response.toBuilder();
      filtered
          .getClusterBuilder()
          .getClusterStatusBuilder()
          .getNodesBuilderList()
          .forEach(ResponseFilter::removeStreamTypes);
      return filtered.build();
    } else if (response.getCluster().hasNodeStatus()) {
      Response.Builder filtered = response.toBuilder();
      removeStreamTypes(filtered.getClusterBuilder().getNodeStatusBuilder());
      return filtered.build();
    } else if (response.getStore().getConsumerGroup().hasList()) {
      return filterGroups(caller, response);
    } else if (response.getStore().hasPartitionState()) {
      Response.Builder filtered = response.toBuilder();
      filtered
          .getStoreBuilder()
          .setPartitionState(filterState(scope, response.getStore().getPartitionState()));
      return filtered.build();
    }
    return response;
  }

  private static Response filterGroups(Identity caller, Response response) {
    List<String> scope = caller.getApplicationsList();
    ConsumerGroupResult result = response.getStore().getConsumerGroup();
    Response.Builder filtered = response.toBuilder();
    ConsumerGroupList.Builder visible =
        filtered.getStoreBuilder().getConsumerGroupBuilder().getListBuilder().clearGroups();
    for (ConsumerGroupStatus group : result.getList().getGroupsList()) {
      if (group.getApplicationsCount() > 0 && scope.containsAll(group.getApplicationsList())) {
        visible.addGroups(group);
      } else if (result.getIsNamed()) {
        return Failures.createResponse(
            ErrorCode.PERMISSION_DENIED,
            "Token %s: expected a consumer group of the applications %s, found that %s reads others"
                .formatted(caller.getName(), scope, group.getGroup().getName()));
      }
    }
    return filtered.build();
  }

  private static void removeStreamTypes(NodeStatus.Builder node) {
    if (node.hasDiskUsage()) {
      node.getDiskUsageBuilder().clearStreamTypes();
    }
  }

  private static PartitionState.Builder filterState(List<String> scope, PartitionState state) {
    PartitionState.Builder filtered =
        PartitionState.newBuilder()
            .setSlots(state.getSlots())
            .setAppliedIndex(state.getAppliedIndex())
            .addAllApplications(
                Iterables.filter(
                    state.getApplicationsList(),
                    application -> scope.contains(application.getApplication())))
            .addAllStreamTypes(
                Iterables.filter(
                    state.getStreamTypesList(), type -> scope.contains(type.getStreamType())));
    Set<String> streamTypes = new HashSet<>();
    filtered.getStreamTypesList().forEach(type -> streamTypes.add(type.getStreamType()));
    filtered.getApplicationsList().stream()
        .flatMap(application -> application.getDeploymentsList().stream())
        .flatMap(deployment -> deployment.getStreamTypesList().stream())
        .forEach(type -> streamTypes.add(type.getStreamType()));
    return filtered.addAllVersionCounts(
        Iterables.filter(
            state.getVersionCountsList(), count -> streamTypes.contains(count.getStreamType())));
  }
}
