package io.pinlog.storage.runs;

import io.pinlog.api.v1.SlotRange;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which entries a new run omits.
 *
 * @param olderRuns a tombstone is needed only if one of them may have its key
 * @param slots if not null, the keys of other slots are omitted
 * @param liveChunks if not null, the chunks of deleted streams are omitted
 */
record EntryFilter(
    List<RunFile> olderRuns,
    long hashSeed,
    @Nullable SlotRange slots,
    @Nullable LiveChunkFilter liveChunks) {
  EntryFilter(List<RunFile> olderRuns, long hashSeed, @Nullable SlotRange slots) {
    this(olderRuns, hashSeed, slots, null);
  }

  interface EntrySink {
    void addEntry(Cursor entry) throws IOException;
  }

  /** Returns the size of the entries read, which is below {@code maxBytes} after the last one. */
  long copyEntries(Cursor entries, long maxBytes, EntrySink sink) throws IOException {
    long readBytes = 0;
    while (readBytes < maxBytes && entries.advanceEntry()) {
      readBytes += entries.keyLength + entries.valueLength;
      if (isNeeded(entries)) {
        sink.addEntry(entries);
      }
    }
    return readBytes;
  }

  private boolean isNeeded(Cursor entry) throws IOException {
    return (slots == null || RunKeys.containsKey(slots, entry))
        && (!entry.deleted || mayHideEntry(entry.copyKey()))
        && (liveChunks == null || liveChunks.isLive(entry));
  }

  private boolean mayHideEntry(byte[] key) {
    long hash = RunKeys.hashKey(key, 0, key.length, hashSeed);
    for (RunFile run : olderRuns) {
      if (run.mayContain(key, hash)) {
        return true;
      }
    }
    return false;
  }
}
