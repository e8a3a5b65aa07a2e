package io.pinlog.systemtests.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.SearchExpressions;
import io.pinlog.api.SearchValues;
import io.pinlog.api.v1.FieldRange;
import io.pinlog.core.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Below feature level 5, a time whose offset has no minutes is a text. */
class SearchOffsetIssueTest {
  @Test
  @KnownIssue(symptom = "09:00 UTC precedes 10:00 UTC")
  void shortOffsetsCompareByValueAtTheFourthLevel() {
    FieldRange range =
        SearchExpressions.parseExpression("due < '2030-01-31T10:00+00'", FeatureLevels.FOURTH_LEVEL)
            .getFirst();
    ByteString value = SearchValues.encodeString("2030-01-31T18:00+09", FeatureLevels.FOURTH_LEVEL);

    assertThat(SearchValues.containsValue(range, value))
        .as("09:00 UTC precedes 10:00 UTC")
        .isTrue();
  }
}
