package io.pinlog.storage.runs;

import java.util.ArrayList;
import java.util.List;

/**
 * Starts the disk reads of several lookups together. They then wait for the disk twice in all,
 * instead of up to three times each.
 */
final class LookupPrefetcher {
  private static final int MAX_DATA_BYTES = 256 << 10;

  private static final class Lookup {
    final RunFile run;
    final byte[] firstKey;
    final byte[] lastKey;
    final long hash;

    Lookup(RunFile run, byte[] firstKey, byte[] lastKey, long hash) {
      this.run = run;
      this.firstKey = firstKey;
      this.lastKey = lastKey;
      this.hash = hash;
    }
  }

  private final StoreFiles files;
  private final List<Lookup> lookups = new ArrayList<>();

  LookupPrefetcher(StoreFiles files) {
    this.files = files;
  }

  /** Starts reading the indexes and filters for a range of keys that share {@code hash}. */
  void addLookups(RunFile[] runs, byte[] firstKey, byte[] lastKey, long hash) {
    for (RunFile run : runs) {
      RunFile.Summary summary = run.getSummary();
      int section = summary.findSection(firstKey);
      if (section < summary.block.entryCount) {
        lookups.add(new Lookup(run, firstKey, lastKey, hash));
        if (summary.needsRead(section, hash)) {
          files.prefetchBytes(
              run,
              summary.block.getFrameOffset(section),
              (long) summary.block.getFrameBytes(section, 0)
                  + summary.block.getFrameBytes(section, 1));
        }
      }
    }
  }

  /** Waits for the indexes and filters, and starts reading the data. */
  void prefetchData() {
    for (Lookup lookup : lookups) {
      if (lookup.run.mayContain(lookup.firstKey, lookup.hash)) {
        RunFile.Summary summary = lookup.run.getSummary();
        Block index = lookup.run.getIndex(summary, summary.findSection(lookup.firstKey));
        long offset =
            index.getFrameOffset(Math.min(index.findEntry(lookup.firstKey), index.entryCount - 1));
        long endOffset =
            index.getFrameEnd(Math.min(index.findEntry(lookup.lastKey), index.entryCount - 1));
        files.prefetchBytes(lookup.run, offset, Math.min(MAX_DATA_BYTES, endOffset - offset));
      }
    }
  }
}
