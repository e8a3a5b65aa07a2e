package io.pinlog.raft;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/** The quorum of the restart rule, used for elections, commits, reads and check-quorum alike. */
final class Quorum {
  private Quorum() {}

  /**
   * Returns the highest value that a quorum has reached, or 0. A quorum is a majority of healthy
   * voters, or all voters that are not lost, provided that they are a majority. A joint
   * configuration needs one among its old voters and one among its new voters.
   *
   * @param values each voter's value, or 0 if it has not replied in the current round
   */
  static long computeValue(
      Configuration members,
      LongUnaryOperator values,
      LongPredicate isHealthy,
      LongPredicate isLost) {
    return members.isJoint()
        ? Math.min(
            computeValue(members.getOldVoters(), values, isHealthy, isLost),
            computeValue(members.getNewVoters(), values, isHealthy, isLost))
        : computeValue(members.voters(), values, isHealthy, isLost);
  }

  static long computeValue(
      List<Long> voters, LongUnaryOperator values, LongPredicate isHealthy, LongPredicate isLost) {
    int voterCount = voters.size();
    long[] healthyValues = new long[voterCount];
    long[] allValues = new long[voterCount];
    long survivorMinimum = Long.MAX_VALUE;
    for (int i = 0; i < voterCount; i++) {
      long voter = voters.get(i);
      allValues[i] = values.applyAsLong(voter);
      healthyValues[i] = isHealthy.test(voter) ? allValues[i] : 0;
      if (!isLost.test(voter)) {
        survivorMinimum = Math.min(survivorMinimum, allValues[i]);
      }
    }
    return Math.max(
        computeMajorityValue(healthyValues),
        Math.min(survivorMinimum, computeMajorityValue(allValues)));
  }

  private static long computeMajorityValue(long[] values) {
    Arrays.sort(values);
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }
}
