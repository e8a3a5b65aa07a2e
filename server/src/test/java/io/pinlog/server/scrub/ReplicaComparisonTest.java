package io.pinlog.server.scrub;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ReplicaScrubResult;
import io.pinlog.api.v1.ScrubVerdict;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaComparisonTest {
  /**
   * A voter has a hash (a letter), is corrupt (!) or has no result (-). Each result is accepted
   * (.), rebuilt (R) or only reported (P).
   */
  @ParameterizedTest
  @CsvSource({
    "a,.",
    "!,P",
    "aaa,...",
    "aa-,..",
    "a--,.",
    "aab,..R",
    "aa!,..R",
    "a!!,.RR",
    "a!-,.R",
    "!!-,PP",
    "!!!,PPP",
    "ab-,PP",
    "ab!,PPP",
    "abc,PPP",
    "aaab!,...RR",
    "aab--,PPP",
    "aabb-,PPPP",
    "aabb,PPPP"
  })
  void onlyAnOutvotedOrCorruptReplicaIsRebuilt(String voters, String expectedVerdicts) {
    List<ReplicaScrubResult> results =
        voters
            .chars()
            .filter(voter -> voter != '-')
            .mapToObj(ReplicaComparisonTest::createResult)
            .toList();
    ReplicaComparison comparison = new ReplicaComparison(voters.length(), results);

    assertThat(
            results.stream()
                .map(comparison::createVerdict)
                .map(ReplicaComparisonTest::formatVerdict)
                .collect(Collectors.joining()))
        .isEqualTo(expectedVerdicts);
  }

  private static ReplicaScrubResult createResult(int voter) {
    ReplicaScrubResult.Builder result = ReplicaScrubResult.newBuilder();
    return (voter == '!'
            ? result.setCorruption("checksum mismatch")
            : result.setHash(ByteString.copyFromUtf8(Character.toString(voter))))
        .build();
  }

  private static String formatVerdict(ScrubVerdict verdict) {
    if (verdict.getRebuild()) {
      return "R";
    }
    return verdict.getProblem().isEmpty() ? "." : "P";
  }
}
