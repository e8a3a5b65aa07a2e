package io.pinlog.api;

import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Request;
import java.util.List;

/** Builds and expands {@link FanOutRequest} messages. */
public final class FanOuts {
  /** One for each possible partition, and one for the metadata group. */
  private static final int MAX_VARIANT_COUNT = Slots.COUNT + 1;

  private FanOuts() {}

  /** Returns a fan-out that sends {@code template} to each of the partitions {@code groups}. */
  public static FanOutRequest.Builder createForGroups(
      Request.Builder template, List<GroupInfo> groups) {
    FanOutRequest.Builder fanOut = FanOutRequest.newBuilder().setTemplate(template);
    groups.forEach(
        group ->
            fanOut.addVariants(
                Request.newBuilder()
                    .setGroupId(group.getGroupId())
                    .setPartitionSlots(group.getSlots())));
    return fanOut;
  }

  public static List<Request> listRequests(FanOutRequest fanOut) {
    return fanOut.getVariantsList().stream()
        .map(variant -> fanOut.getTemplate().toBuilder().mergeFrom(variant).build())
        .toList();
  }

  /**
   * Returns whether the variants leave the template's operation unchanged, except for a field that
   * it lacks. Merging repeated fields would take memory in proportion to the product of the sizes.
   */
  public static boolean hasValidVariants(FanOutRequest fanOut) {
    return fanOut.getVariantsList().stream()
        .allMatch(variant -> isValidVariant(fanOut.getTemplate(), variant));
  }

  static void validateFanOut(FanOutRequest fanOut) {
    FieldChecker checker = new FieldChecker("Request", "fan_out");
    checker.checkLimit("variants", fanOut.getVariantsCount(), MAX_VARIANT_COUNT);
    if (fanOut.getTemplate().hasFanOut()) {
      throw checker.createException("a template of another operation", "a fan_out");
    }
    if (!hasValidVariants(fanOut)) {
      throw checker.createException(
          "variants that add only a target, a job's checkpoint or replica_node_ids",
          "other fields");
    }
  }

  private static boolean isValidVariant(Request template, Request variant) {
    Request.Builder allowed = variant.toBuilder().clearOperation();
    if (variant.hasDeploy()
        && template.getDeploy().hasJob()
        && !template.getDeploy().getJob().hasCheckpoint()) {
      allowed
          .getDeployBuilder()
          .getJobBuilder()
          .setCheckpoint(variant.getDeploy().getJob().getCheckpoint());
    } else if (variant.hasBlob()
        && template.getBlob().hasReplicateInGroup()
        && template.getBlob().getReplicateInGroup().getReplicaNodeIdsCount() == 0) {
      allowed
          .getBlobBuilder()
          .getReplicateInGroupBuilder()
          .addAllReplicaNodeIds(variant.getBlob().getReplicateInGroup().getReplicaNodeIdsList());
    }
    return allowed.build().equals(variant);
  }
}
