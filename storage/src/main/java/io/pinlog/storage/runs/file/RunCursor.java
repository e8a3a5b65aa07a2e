package io.pinlog.storage.runs.file;

import io.pinlog.core.replica.CorruptDataException;
import org.jspecify.annotations.Nullable;

/** Reads the entries of a run in a key range. Its reads grow from one block as it continues. */
public final class RunCursor extends Cursor {
  private static final int MAX_READ_AHEAD_BYTES = 128 << 10;
  private static final int READ_AHEAD_GROWTH = 16;

  private final RunFile run;
  private final RunFile.Summary summary;
  private final byte[] startKey;
  private final byte @Nullable [] lastKey;
  private int section;
  private @Nullable Block index;
  private int blockIndex;
  private @Nullable Block block;
  private int entryIndex;

  /** The bytes that were read ahead, and their offset in the file. */
  private byte[] span = Bytes.EMPTY;

  private long spanOffset;
  private long readAheadBytes;

  public RunCursor(RunFile run) {
    this(run, Bytes.EMPTY, null);
  }

  /**
   * Opens the entries from {@code startKey}.
   *
   * @param lastKey limits the read-ahead only: the caller decides where to stop
   */
  public RunCursor(RunFile run, byte[] startKey, byte @Nullable [] lastKey) {
    this.run = run;
    this.startKey = startKey;
    this.lastKey = lastKey;
    summary = run.getSummary();
    section = summary.findSection(startKey);
  }

  @Override
  public boolean advanceEntry() {
    Block current = block;
    if (current == null || entryIndex == current.entryCount) {
      current = readNextBlock();
      if (current == null) {
        return false;
      }
      entryIndex = block == null ? findStart(current) : 0;
      block = current;
    }
    current.loadEntry(entryIndex++, this);
    return true;
  }

  private @Nullable Block readNextBlock() {
    if (index != null && blockIndex == index.entryCount) {
      index = null;
      section++;
    }
    if (index == null) {
      if (section == summary.block.entryCount) {
        return null;
      }
      index = run.getIndex(summary, section);
      blockIndex = block == null ? findStart(index) : 0;
    }
    return readBlock(index, blockIndex++);
  }

  private Block readBlock(Block sectionIndex, int first) {
    long offset = sectionIndex.getFrameOffset(first);
    if (offset < spanOffset || offset >= spanOffset + span.length) {
      int last = first;
      if (readAheadBytes > 0) {
        int limit =
            Math.min(
                sectionIndex.entryCount - 1,
                lastKey == null ? Integer.MAX_VALUE : sectionIndex.findEntry(lastKey));
        while (last < limit && sectionIndex.getFrameEnd(last + 1) - offset <= readAheadBytes) {
          last++;
        }
      }
      long length = sectionIndex.getFrameEnd(last) - offset;
      readAheadBytes = Math.min(MAX_READ_AHEAD_BYTES, READ_AHEAD_GROWTH * length);
      if (last == first) {
        return run.readDataBlock(offset, (int) length);
      }
      span = run.readBytes(offset, length);
      spanOffset = offset;
      if (span.length == 0) {
        throw new CorruptDataException("The index of " + run + " is not in file order");
      }
    }
    return new Block(
        Frames.decodeFrame(span, (int) (offset - spanOffset), run.info.salt(), offset, run));
  }

  private int findStart(Block target) {
    int start = target.findEntry(startKey);
    if (start == target.entryCount) {
      throw new CorruptDataException("A block of " + run + " ends before its key in the index");
    }
    return start;
  }
}
