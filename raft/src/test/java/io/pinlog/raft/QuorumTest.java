package io.pinlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuorumTest {
  /** Compares with the definition, for every subset of replying, healthy and lost voters. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void quorumIsAHealthyMajorityOrAllSurvivors(int voterCount) {
    List<Long> voters = LongStream.range(0, voterCount).boxed().toList();
    int allVoters = (1 << voterCount) - 1;
    for (int replied = 0; replied <= allVoters; replied++) {
      for (int healthy = 0; healthy <= allVoters; healthy++) {
        for (int lost = 0; lost <= allVoters; lost++) {
          boolean expected =
              2 * Integer.bitCount(replied & healthy) > voterCount
                  || ((replied | lost) == allVoters && 2 * Integer.bitCount(replied) > voterCount);
          LongPredicate hasReplied = toPredicate(replied);
          long value =
              Quorum.computeValue(
                  voters,
                  voter -> hasReplied.test(voter) ? 1 : 0,
                  toPredicate(healthy),
                  toPredicate(lost));
          assertThat(value == 1)
              .as("replied %d, healthy %d, lost %d", replied, healthy, lost)
              .isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void recoveringVoterRaisesTheValueOnlyTogetherWithAllOthers() {
    List<Long> voters = List.of(10L, 20L, 30L);
    assertThat(Quorum.computeValue(voters, voter -> voter, _ -> true, _ -> false)).isEqualTo(20);
    assertThat(Quorum.computeValue(voters, voter -> voter, voter -> voter != 20, _ -> false))
        .isEqualTo(10);
  }

  private static LongPredicate toPredicate(int bitSet) {
    return voter -> (bitSet >> voter & 1) == 1;
  }
}
