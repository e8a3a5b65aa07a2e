package io.pinlog.storage.runs;

import io.pinlog.api.v1.SlotRange;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which entries a new run omits.
 *
 * @param olderRuns a tombstone is needed only if one of them may have its key
 * @param slots if not null, the keys of other slots are omitted
 */
record EntryFilter(List<RunFile> olderRuns, long hashSeed, @Nullable SlotRange slots) {
  boolean isNeeded(Cursor entry) {
    return (slots == null || RunKeys.containsKey(slots, entry))
        && (!entry.deleted || mayHideEntry(entry.copyKey()));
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
