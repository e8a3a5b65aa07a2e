package io.pinlog.client;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.ProjectionResponse;
import java.util.ArrayList;
import java.util.List;

/** Chooses between a projection's rows from before a split and those that the halves compute. */
final class InheritedRows {
  private InheritedRows() {}

  /** Returns the pages from before each split, from the widest slot range to the narrowest. */
  static List<ProjectionResponse> listInheritedPages(ProjectionResponse page) {
    List<ProjectionResponse> inherited = new ArrayList<>(page.getLaterInheritedList());
    if (page.hasInherited()) {
      inherited.add(0, page.getInherited());
    }
    return inherited;
  }

  static ProjectionResponse removeInheritedPages(ProjectionResponse page) {
    return page.toBuilder().clearInherited().clearLaterInherited().clearReachedCursors().build();
  }

  /**
   * Takes and returns one page per partition, in slot order. Inherited rows replace their parts
   * until each part has every record that they have. Slot ranges nest, and inner ones are decided
   * first, so that a part that has split again keeps its progress.
   */
  static List<ProjectionResponse> selectPages(List<ProjectionResponse> pages) {
    List<ProjectionResponse> selected = new ArrayList<>(pages);
    selected.replaceAll(InheritedRows::removeInheritedPages);
    for (int start = pages.size() - 1; start >= 0; start--) {
      List<ProjectionResponse> candidates = listInheritedPages(pages.get(start));
      for (int index = candidates.size() - 1; index >= 0; index--) {
        ProjectionResponse inherited = candidates.get(index);
        int end = start;
        while (end < pages.size()
            && Slots.overlapsRange(inherited.getSlots(), pages.get(end).getSlots())) {
          end++;
        }
        substituteIfBehind(selected.subList(start, end), inherited);
      }
    }
    return selected;
  }

  /**
   * Returns whether a part is behind deleted rows that readers may have seen. If it only answered
   * before their deletion, a new read finds it caught up.
   */
  static boolean hasOutdatedPage(List<ProjectionResponse> pages) {
    List<ProjectionResponse> selected = selectPages(pages);
    return pages.stream()
        .flatMap(page -> page.getReachedCursorsList().stream())
        .anyMatch(
            reached ->
                selected.stream()
                    .anyMatch(
                        part ->
                            part.getWatermark() < reached.getLowIndex()
                                && Slots.overlapsRange(reached.getSlots(), part.getSlots())));
  }

  private static void substituteIfBehind(
      List<ProjectionResponse> parts, ProjectionResponse inherited) {
    long highestIndex = Math.max(inherited.getWatermark(), inherited.getHighestIndex());
    if (parts.stream().anyMatch(part -> part.getWatermark() < highestIndex)) {
      parts.replaceAll(part -> substituteStatus(part, inherited, highestIndex));
      parts.set(
          0,
          parts.get(0).toBuilder()
              .addAllRows(inherited.getRowsList())
              .setHasMore(inherited.getHasMore())
              .build());
    }
  }

  /**
   * A part's build of another version is ready once it has reached {@code highestIndex}. The switch
   * to it must not wait for the old version, which may be unable to read the newer records.
   */
  private static ProjectionResponse substituteStatus(
      ProjectionResponse part, ProjectionResponse inherited, long highestIndex) {
    // Release 0.1.0 omits the version, which is then the part's.
    int version = inherited.getVersion() == 0 ? part.getVersion() : inherited.getVersion();
    ProjectionResponse.Builder status = part.toBuilder();
    if (part.getReadyWatermark() < highestIndex) {
      boolean isLiveReady = part.getVersion() != version && part.getWatermark() >= highestIndex;
      status
          .setReadyVersion(isLiveReady ? part.getVersion() : 0)
          .setReadyWatermark(isLiveReady ? part.getWatermark() : 0);
    }
    return status
        .clearRows()
        .clearHasMore()
        .setRebuilding(true)
        .setVersion(version)
        .setRelease(inherited.getRelease())
        .setIsWithdrawn(inherited.getIsWithdrawn())
        .setPendingStreamType(inherited.getPendingStreamType())
        .setWatermark(inherited.getWatermark())
        .setLagMs(inherited.getLagMs())
        .setInherited(inherited.toBuilder().clearRows().clearHasMore())
        .build();
  }
}
