package io.pinlog.client;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.ProjectionResponse;
import java.util.ArrayList;
import java.util.List;

/** Chooses between a projection's rows from before a split and those that the halves compute. */
final class InheritedRows {
  private InheritedRows() {}

  /** Takes and returns one page per partition, in slot order. */
  static List<ProjectionResponse> selectPages(List<ProjectionResponse> pages) {
    List<ProjectionResponse> selected = new ArrayList<>();
    while (selected.size() < pages.size()) {
      ProjectionResponse first = pages.get(selected.size());
      ProjectionResponse inherited = first.getInherited();
      List<ProjectionResponse> parts =
          pages.subList(selected.size(), pages.size()).stream()
              .takeWhile(page -> Slots.overlapsRange(inherited.getSlots(), page.getSlots()))
              .toList();
      if (parts.stream().allMatch(part -> part.getWatermark() >= inherited.getWatermark())) {
        selected.add(first.toBuilder().clearInherited().build());
      } else {
        selected.add(
            substituteStatus(first, inherited)
                .addAllRows(inherited.getRowsList())
                .setHasMore(inherited.getHasMore())
                .build());
        parts.stream()
            .skip(1)
            .forEach(part -> selected.add(substituteStatus(part, inherited).build()));
      }
    }
    return selected;
  }

  private static ProjectionResponse.Builder substituteStatus(
      ProjectionResponse part, ProjectionResponse inherited) {
    return part.toBuilder()
        .clearRows()
        .clearHasMore()
        .setRebuilding(true)
        .setWatermark(inherited.getWatermark())
        .setLagMs(inherited.getLagMs())
        .setInherited(inherited.toBuilder().clearRows().clearHasMore());
  }
}
