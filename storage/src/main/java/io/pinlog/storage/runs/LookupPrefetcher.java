package io.pinlog.storage.runs;

import io.pinlog.storage.runs.file.Block;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import java.util.List;

/**
 * Starts the disk reads of several lookups together. They then wait for the disk twice in all,
 * instead of up to three times each: for the indexes and filters, and for the data.
 */
final class LookupPrefetcher {
  /** Bounds the waste if the reader of a history stops early. */
  private static final int MAX_HISTORY_BYTES = 8 << 20;

  private LookupPrefetcher() {}

  /** Prefetches the stream state of each append, from the newest of {@code runs} that has it. */
  static void prefetchStates(RunFile[] runs, List<AppendPrefetcher.Append> appends) {
    for (AppendPrefetcher.Append append : appends) {
      for (RunFile run : runs) {
        prefetchSection(run, append.streamKey, append.streamHash);
      }
    }
    for (AppendPrefetcher.Append append : appends) {
      for (int index = runs.length - 1; index >= 0; index--) {
        if (runs[index].mayContain(append.streamKey, append.streamHash)) {
          prefetchBlocks(runs[index], append.streamKey, append.streamKey, Long.MAX_VALUE);
          break;
        }
      }
    }
  }

  /** Prefetches the first records of a stream. {@code runs} are ordered from oldest to newest. */
  static void prefetchHistory(RunFile[] runs, byte[] streamKey, long hash) {
    byte[] lastKey = RunKeys.createChunkKey(streamKey, Long.MAX_VALUE);
    for (RunFile run : runs) {
      if (run.coversStream(streamKey)) {
        prefetchSection(run, streamKey, hash);
      }
    }
    long remainingBytes = MAX_HISTORY_BYTES;
    for (RunFile run : runs) {
      if (remainingBytes > 0 && run.mayContainStream(streamKey, hash)) {
        remainingBytes -= prefetchBlocks(run, streamKey, lastKey, remainingBytes);
      }
    }
  }

  private static void prefetchSection(RunFile run, byte[] key, long hash) {
    RunFile.Summary summary = run.getSummary();
    int section = summary.findSection(key);
    if (section < summary.block.entryCount && summary.needsRead(section, hash)) {
      run.prefetchSection(summary.block, section);
    }
  }

  /** Returns the prefetched size. {@code run} must have a key at or above {@code firstKey}. */
  private static long prefetchBlocks(RunFile run, byte[] firstKey, byte[] lastKey, long maxBytes) {
    RunFile.Summary summary = run.getSummary();
    Block firstIndex = run.getIndex(summary, summary.findSection(firstKey));
    Block lastIndex =
        run.getIndex(summary, Math.min(summary.findSection(lastKey), summary.block.entryCount - 1));
    long offset = firstIndex.getFrameOffset(findBlock(firstIndex, firstKey));
    long length = Math.min(maxBytes, lastIndex.getFrameEnd(findBlock(lastIndex, lastKey)) - offset);
    run.prefetchBytes(offset, length);
    return length;
  }

  private static int findBlock(Block index, byte[] key) {
    return Math.min(index.findEntry(key), index.entryCount - 1);
  }
}
