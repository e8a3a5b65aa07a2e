package io.pinlog.storage.runs.file;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Reads the entries of a run from a key, past all caches. It verifies every frame from the start of
 * that key's section, and the summary.
 */
public final class VerifyingCursor extends Cursor {
  private static final int READ_BYTES = 128 << 10;

  private final RunFile run;
  private final byte[] startKey;
  private final LongConsumer throttle;
  private final Block summary;
  private int section;
  private long offset;
  private ByteBuffer frames = ByteBuffer.allocate(0);
  private Cursor block = MergingCursor.mergeCursors(List.of());

  /** {@code throttle} is told the size of each read. */
  public VerifyingCursor(RunFile run, byte[] startKey, LongConsumer throttle) {
    this.run = run;
    this.startKey = startKey;
    this.throttle = throttle;
    offset = run.info.sizeBytes() - run.info.summaryBytes();
    summary = new Block(readFrame());
    section = summary.findEntry(startKey);
    offset = section == 0 ? 0 : getSectionEnd(section - 1);
  }

  @Override
  public boolean advanceEntry() {
    while (true) {
      while (block.advanceEntry()) {
        if (block.compareKey(startKey) >= 0) {
          setEntry(block);
          return true;
        }
      }
      if (section == summary.entryCount) {
        return false;
      }
      boolean isDataBlock = offset > 0 && offset < summary.getFrameOffset(section);
      Frames.Content content = readFrame();
      if (isDataBlock) {
        block = new Block(content).openCursor();
      } else if (offset >= getSectionEnd(section)) {
        section++;
      }
    }
  }

  private long getSectionEnd(int index) {
    return summary.getFrameEnd(index) + summary.getFrameBytes(index, 1);
  }

  private Frames.Content readFrame() {
    if (!frames.hasRemaining()) {
      frames = run.readVerifiedFrames(offset, READ_BYTES, /* uncached= */ true);
      throttle.accept(frames.remaining());
    }
    int start = frames.position();
    Frames.Content content =
        Frames.decodeFrame(frames.array(), start, run.info.salt(), offset, run);
    int frameBytes = Frames.getFrameBytes(frames.array(), start);
    frames.position(start + frameBytes);
    offset += frameBytes;
    return content;
  }
}
