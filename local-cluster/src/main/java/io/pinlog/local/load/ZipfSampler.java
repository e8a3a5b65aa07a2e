package io.pinlog.local.load;

import java.util.random.RandomGenerator;

/** Draws indexes with probability close to {@code 1 / (index + 1)^0.99}. Thread-safe. */
public final class ZipfSampler {
  private static final double ONE_MINUS_EXPONENT = 0.01;

  private final int count;
  private final double lowerBound;
  private final double upperBound;

  public ZipfSampler(int count) {
    this.count = count;
    // Inverts the integral of x^-0.99 over [0.5, count + 0.5].
    this.lowerBound = Math.pow(0.5, ONE_MINUS_EXPONENT);
    this.upperBound = Math.pow(count + 0.5, ONE_MINUS_EXPONENT);
  }

  int getCount() {
    return count;
  }

  public int drawIndex(RandomGenerator random) {
    double rank = Math.pow(random.nextDouble(lowerBound, upperBound), 1 / ONE_MINUS_EXPONENT);
    return Math.clamp(Math.round(rank) - 1, 0, count - 1);
  }
}
