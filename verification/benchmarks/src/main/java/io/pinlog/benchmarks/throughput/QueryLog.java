package io.pinlog.benchmarks.throughput;

import io.pinlog.api.v1.GetWorkflowResponse;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The results of all queries by stream, in 8 to 12 bytes each. A result has the record count in its
 * upper half and the checksum of the state in its lower half. Thread-safe.
 */
final class QueryLog {
  private static final long[] NO_RESULTS = new long[0];

  private final long[][] results;
  private final int[] resultCounts;

  QueryLog(int streamCount) {
    results = new long[streamCount][];
    resultCounts = new int[streamCount];
    Arrays.fill(results, NO_RESULTS);
  }

  static long encodeResult(GetWorkflowResponse response) {
    CRC32C checksum = new CRC32C();
    checksum.update(response.getState().toByteArray());
    return (long) Math.toIntExact(response.getHead().getNextPosition()) << Integer.SIZE
        | checksum.getValue();
  }

  static long getRecordCount(long result) {
    return result >> Integer.SIZE;
  }

  static long getStateChecksum(long result) {
    return Integer.toUnsignedLong((int) result);
  }

  synchronized void addResult(int streamIndex, long result) {
    int count = resultCounts[streamIndex]++;
    if (count == results[streamIndex].length) {
      results[streamIndex] = Arrays.copyOf(results[streamIndex], count + count / 2 + 1);
    }
    results[streamIndex][count] = result;
  }

  /**
   * Returns the stream's results, ordered by record count, in an array that the caller must not
   * change. A stream beyond this log's count has none.
   */
  synchronized long[] getSortedResults(int streamIndex) {
    if (streamIndex >= results.length || resultCounts[streamIndex] == 0) {
      return NO_RESULTS;
    }
    // Without spare capacity, a later result goes to a new array.
    results[streamIndex] = Arrays.copyOf(results[streamIndex], resultCounts[streamIndex]);
    Arrays.sort(results[streamIndex]);
    return results[streamIndex];
  }
}
