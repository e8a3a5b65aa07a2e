package io.pinlog.engine;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StateSample;
import io.pinlog.api.v1.StreamRecord;
import java.util.function.Supplier;

/**
 * Checksums of the state in some records. A digest covers only decisions, so without them a replay
 * could rebuild another state, and answer queries from it (journal/background-replay.md).
 */
public final class StateSamples {
  private static final int MIN_INTERVAL = 8;

  /** Larger states are sampled less often, so that a step hashes this much on average. */
  private static final long BYTES_PER_RECORD = 512;

  /** The JSON text counts against the memory limit of the step. */
  private static final long MAX_STATE_BYTES = 1 << 20;

  private StateSamples() {}

  /** Asks for a checksum if the record at {@code position} is one of those that may have one. */
  public static StreamRecord requestSample(StreamRecord input, long position, int runtimeId) {
    return position % MIN_INTERVAL == 0 || Long.bitCount(position) == 1
        ? input.toBuilder().setStateSample(StateSample.newBuilder().setRuntimeId(runtimeId)).build()
        : input;
  }

  /**
   * Completes or removes the requested sample of {@code record}.
   *
   * @param stateBytes 0 if the step has not run the logic
   */
  static void completeSample(
      StreamRecord.Builder record, long position, long stateBytes, Supplier<ByteString> stateJson) {
    long interval = Long.highestOneBit(Math.max(1, stateBytes / BYTES_PER_RECORD));
    if (stateBytes > 0
        && stateBytes <= MAX_STATE_BYTES
        && (position % interval == 0 || Long.bitCount(position) == 1)) {
      record.getStateSampleBuilder().setChecksum(Hashes.computeCrc32c(stateJson.get()));
    } else {
      record.clearStateSample();
    }
  }

  static void checkSample(StateSample sample, ByteString stateJson) {
    int checksum = Hashes.computeCrc32c(stateJson);
    if (checksum != sample.getChecksum()) {
      throw new PinlogException(
          ErrorCode.DIGEST_MISMATCH,
          "expected the state with checksum %08x that this release computed on runtime %08x, found %08x"
              .formatted(sample.getChecksum(), sample.getRuntimeId(), checksum));
    }
  }
}
