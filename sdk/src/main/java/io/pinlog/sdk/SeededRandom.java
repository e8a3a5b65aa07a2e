package io.pinlog.sdk;

/** Uniform random values that are the same on every replay and JDK. They are not secret. */
public interface SeededRandom {
  long nextLong();

  /** Returns a value from 0 (inclusive) to {@code bound} (exclusive). */
  long nextLong(long bound);

  /** Returns a value from 0 (inclusive) to {@code bound} (exclusive). */
  int nextInt(int bound);

  /** Returns a value from 0 (inclusive) to 1 (exclusive). */
  double nextDouble();
}
