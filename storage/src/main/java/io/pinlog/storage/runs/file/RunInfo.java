package io.pinlog.storage.runs.file;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.replica.CorruptDataException;
import java.nio.ByteBuffer;

/**
 * Describes a run in a manifest or in a state transfer.
 *
 * @param salt a random number in every checksum of the run, so that no other file passes for it
 * @param slots covers every key of the run
 * @param minLogIndex with {@code maxLogIndex}, covers the log index of every record of the run. A
 *     run of the state has 0 instead, and its {@link #getAppliedIndex}
 */
public record RunInfo(
    RunKind kind,
    int salt,
    long sizeBytes,
    int summaryBytes,
    SlotRange slots,
    long minLogIndex,
    long maxLogIndex) {
  public static final int ENCODED_BYTES = 37;

  /** For a run of the state: the index of the commit at which it ends, or 0 if that is unknown. */
  public long getAppliedIndex() {
    return kind == RunKind.STATE && minLogIndex == 0 ? maxLogIndex : 0;
  }

  public void encodeInfo(ByteBuffer target) {
    target.put((byte) kind.getCode()).putInt(salt).putLong(sizeBytes).putInt(summaryBytes);
    encodeSlots(slots, target);
    target.putLong(minLogIndex).putLong(maxLogIndex);
  }

  public static RunInfo decodeInfo(ByteBuffer source) {
    int code = source.get();
    if (code < 0 || code >= RunKind.ALL.size()) {
      throw new CorruptDataException("Expected a known kind of run, found " + code);
    }
    RunInfo info =
        new RunInfo(
            RunKind.ALL.get(code),
            source.getInt(),
            source.getLong(),
            source.getInt(),
            decodeSlots(source),
            source.getLong(),
            source.getLong());
    if (info.summaryBytes < Frames.HEADER_BYTES || info.summaryBytes > info.sizeBytes) {
      throw new CorruptDataException("Expected a summary within its run, found " + info);
    }
    return info;
  }

  public static void encodeSlots(SlotRange slots, ByteBuffer target) {
    target.putChar((char) slots.getStart()).putChar((char) slots.getEnd());
  }

  public static SlotRange decodeSlots(ByteBuffer source) {
    int start = source.getChar();
    int end = source.getChar();
    if (start >= end || end > Slots.COUNT) {
      throw new CorruptDataException("Expected a slot range, found %d to %d".formatted(start, end));
    }
    return Slots.createRange(start, end);
  }
}
