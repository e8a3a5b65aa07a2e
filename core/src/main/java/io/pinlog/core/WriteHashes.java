package io.pinlog.core;

import java.util.OptionalLong;

/**
 * The running sum of the hashes of the writes of each applied entry. The difference of two sums is
 * equal on all replicas that computed the same writes in between, wherever each began. It is not
 * stored, so that a later build may write differently. Thread-safe.
 */
public final class WriteHashes {
  /** Sums at the multiples of this index interval are kept that many times longer. */
  public static final int COARSE_INTERVAL = 256;

  private static final int SUM_COUNT = 1_024;

  private final long[] fineSums = new long[SUM_COUNT];
  private final long[] coarseSums = new long[SUM_COUNT];
  private long startIndex;
  private long lastIndex;
  private long sum;

  /** Forgets all sums, because the state at {@code index} was loaded instead of computed. */
  synchronized void restartAt(long index) {
    startIndex = index;
    storeSum(index);
  }

  synchronized void addEntry(long index, long writeHash) {
    if (index == lastIndex + 1) {
      // An odd factor for each index, so that differences at two indexes do not cancel out.
      sum += writeHash * (2 * index + 1);
      storeSum(index);
    } else {
      restartAt(index);
    }
  }

  /** Returns the index after which this replica has computed every entry. */
  public synchronized long getStartIndex() {
    return startIndex;
  }

  public synchronized long getLastIndex() {
    return lastIndex;
  }

  /** Returns the hash of the entries after {@code fromIndex}, if both sums are known. */
  public synchronized OptionalLong findHash(long fromIndex, long toIndex) {
    OptionalLong fromSum = findSum(fromIndex);
    OptionalLong toSum = findSum(toIndex);
    return fromSum.isPresent() && toSum.isPresent()
        ? OptionalLong.of(toSum.getAsLong() - fromSum.getAsLong())
        : OptionalLong.empty();
  }

  private OptionalLong findSum(long index) {
    if (index < startIndex || index > lastIndex) {
      return OptionalLong.empty();
    } else if (lastIndex - index < SUM_COUNT) {
      return OptionalLong.of(fineSums[(int) (index % SUM_COUNT)]);
    }
    return index % COARSE_INTERVAL == 0 && (lastIndex - index) / COARSE_INTERVAL < SUM_COUNT
        ? OptionalLong.of(coarseSums[(int) (index / COARSE_INTERVAL % SUM_COUNT)])
        : OptionalLong.empty();
  }

  private void storeSum(long index) {
    lastIndex = index;
    fineSums[(int) (index % SUM_COUNT)] = sum;
    if (index % COARSE_INTERVAL == 0) {
      coarseSums[(int) (index / COARSE_INTERVAL % SUM_COUNT)] = sum;
    }
  }
}
