package io.pinlog.storage.runs.file;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** Reads runs of ascending slot ranges in turn, so that only one of them holds buffers. */
public final class ChainedCursor extends Cursor {
  private final Iterator<RunFile> runs;
  private final Function<RunFile, Cursor> opener;
  private Cursor current;

  private ChainedCursor(List<RunFile> runs, Function<RunFile, Cursor> opener) {
    this.runs = runs.iterator();
    this.opener = opener;
    current = opener.apply(this.runs.next());
  }

  /** Returns a cursor for each group of {@link RunSet#groupRuns}. */
  public static List<Cursor> openRuns(List<RunFile> runs, Function<RunFile, Cursor> opener) {
    List<Cursor> cursors = new ArrayList<>();
    for (List<RunFile> group : RunSet.groupRuns(runs)) {
      cursors.add(
          group.size() == 1 ? opener.apply(group.getFirst()) : new ChainedCursor(group, opener));
    }
    return cursors;
  }

  @Override
  public boolean advanceEntry() {
    while (!current.advanceEntry()) {
      if (!runs.hasNext()) {
        return false;
      }
      current = opener.apply(runs.next());
    }
    setEntry(current);
    return true;
  }
}
