package io.pinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import java.util.List;
import org.junit.jupiter.api.Test;

class InheritedRowsTest {
  @Test
  void inheritedRowsReplaceEveryPartUntilAllHaveReachedTheirWatermark() {
    assertThat(describeSelection(9, 20))
        .containsExactly("10 [whole]", "10 []", "10 []", "3 [other]");
    assertThat(describeSelection(30, 9))
        .containsExactly("30 [a]", "20 [upper]", "20 []", "3 [other]");
    assertThat(describeSelection(30, 15))
        .containsExactly("30 [a]", "20 [upper]", "20 []", "3 [other]");
    assertThat(describeSelection(30, 20))
        .containsExactly("30 [a]", "30 [b]", "20 [c]", "3 [other]");
  }

  @Test
  void partThatSplitsAgainKeepsItsProgress() {
    List<ProjectionResponse> pages =
        List.of(
            createPage("a", 0, 4, 0)
                .setInherited(createPage("whole", 0, 16, 10))
                .addLaterInherited(createPage("lower", 0, 8, 20))
                .build(),
            createPage("b", 4, 8, 0).build(),
            createPage("c", 8, 12, 0).setInherited(createPage("upper", 8, 16, 30)).build(),
            createPage("d", 12, 16, 0).build());
    assertThat(InheritedRows.selectPages(pages))
        .flatMap(ProjectionResponse::getRowsList)
        .extracting(ProjectionRow::getKey)
        .containsExactly("lower", "upper");
  }

  @Test
  void partsMustReachRecordsAboveTheInheritedWatermark() {
    ProjectionResponse.Builder whole = createPage("whole", 0, 16, 10).setHighestIndex(20);
    assertThat(
            InheritedRows.selectPages(
                List.of(
                    createPage("a", 0, 8, 30).setInherited(whole).build(),
                    createPage("b", 8, 16, 15).build())))
        .extracting(ProjectionResponse::getWatermark)
        .containsExactly(10L, 10L);
  }

  @Test
  void nextVersionIsReadyOnceItHasReachedTheInheritedRows() {
    ProjectionResponse.Builder whole = createPage("whole", 0, 16, 10).setVersion(1);
    List<ProjectionResponse> pages =
        List.of(
            createPage("stopped", 0, 4, 0)
                .setVersion(1)
                .setReadyVersion(2)
                .setReadyWatermark(10)
                .setInherited(whole)
                .build(),
            createPage("behind", 4, 8, 0)
                .setVersion(1)
                .setReadyVersion(2)
                .setReadyWatermark(9)
                .build(),
            createPage("switched", 8, 16, 10).setVersion(2).build());

    assertThat(InheritedRows.selectPages(pages))
        .extracting(ProjectionResponse::getReadyVersion)
        .containsExactly(2, 0, 2);
  }

  @Test
  void detectsAPageFromBeforeTheDeletionOfInheritedRows() {
    ProjectionResponse.Builder parent = createPage("a", 0, 8, 30);
    parent.addReachedCursorsBuilder().setSlots(Slots.createRange(0, 16)).setLowIndex(10);
    assertThat(
            InheritedRows.hasOutdatedPage(
                List.of(parent.build(), createPage("b", 8, 16, 9).build())))
        .isTrue();
    assertThat(
            InheritedRows.hasOutdatedPage(
                List.of(parent.build(), createPage("b", 8, 16, 10).build())))
        .isFalse();
  }

  /** Slots 0 to 16 split at watermark 10, and their upper half again at watermark 20. */
  private static List<String> describeSelection(long firstPartWatermark, long lastPartWatermark) {
    return InheritedRows.selectPages(
            List.of(
                createPage("a", 0, 8, firstPartWatermark)
                    .setInherited(createPage("whole", 0, 16, 10))
                    .build(),
                createPage("b", 8, 12, 30).setInherited(createPage("upper", 8, 16, 20)).build(),
                createPage("c", 12, 16, lastPartWatermark).build(),
                createPage("other", 16, 32, 3).build()))
        .stream()
        .map(
            page ->
                page.getWatermark()
                    + " "
                    + page.getRowsList().stream().map(ProjectionRow::getKey).toList())
        .toList();
  }

  private static ProjectionResponse.Builder createPage(
      String key, int startSlot, int endSlot, long watermark) {
    return ProjectionResponse.newBuilder()
        .setSlots(Slots.createRange(startSlot, endSlot))
        .setWatermark(watermark)
        .addRows(ProjectionRow.newBuilder().setKey(key));
  }
}
