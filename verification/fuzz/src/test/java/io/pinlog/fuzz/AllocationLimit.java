package io.pinlog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.pinlog.core.replica.Transport;
import java.lang.management.ManagementFactory;
import java.util.List;

/** Fails an input for which {@code target} allocates more heap than the input's size explains. */
record AllocationLimit(FuzzTarget target) implements FuzzTarget {
  /** The largest peer frame, which is allocated when its header arrives, plus 16 MiB. */
  private static final long BASE_BYTES = Transport.MAX_FRAME_BYTES + (16L << 20);

  /** Deflate expands by up to 1,032 times, and a target copies the result several times. */
  private static final long BYTES_PER_INPUT_BYTE = 16 << 10;

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** Also checks that each seed is accepted, so that no target passes by refusing everything. */
  @Override
  public List<byte[]> createSeeds() throws Exception {
    List<byte[]> seeds = target.createSeeds();
    for (int index = 0; index < seeds.size(); index++) {
      assertThat(target.checkInput(seeds.get(index))).as("seed %d is accepted", index).isTrue();
    }
    return seeds;
  }

  @Override
  public boolean checkInput(byte[] input) throws Exception {
    long limitBytes = BASE_BYTES + BYTES_PER_INPUT_BYTE * input.length;
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    boolean accepted = target.checkInput(input);
    long endBytes = THREADS.getCurrentThreadAllocatedBytes();
    if (endBytes - startBytes > limitBytes) {
      // Loading and instrumenting classes allocates only once, while a decoder allocates again.
      target.checkInput(input);
      assertThat(THREADS.getCurrentThreadAllocatedBytes() - endBytes)
          .as("allocated bytes")
          .isLessThan(limitBytes);
    }
    return accepted;
  }
}
