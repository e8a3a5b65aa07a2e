package io.pinlog.api;

import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Request;
import java.util.List;

/** Builds and expands {@link FanOutRequest} messages. */
public final class FanOuts {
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
}
