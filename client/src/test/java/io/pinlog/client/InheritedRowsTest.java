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
    assertThat(describeSelection(9)).containsExactly("10 [whole]", "10 []", "10 []", "3 [other]");
    assertThat(describeSelection(15)).containsExactly("30 [a]", "20 [upper]", "20 []", "3 [other]");
    assertThat(describeSelection(20)).containsExactly("30 [a]", "30 [b]", "20 [c]", "3 [other]");
  }

  /** Slots 0 to 16 split at watermark 10, and their upper half again at watermark 20. */
  private static List<String> describeSelection(long lastPartWatermark) {
    return InheritedRows.selectPages(
            List.of(
                createPage("a", 0, 8, 30).setInherited(createPage("whole", 0, 16, 10)).build(),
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
