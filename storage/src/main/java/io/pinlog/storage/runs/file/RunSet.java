package io.pinlog.storage.runs.file;

import io.pinlog.api.Slots;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Immutable lists of runs. Within a kind, they are ordered from oldest to newest. */
public final class RunSet {
  private static final byte UNKNOWN = 0;
  private static final byte ABSENT = 1;
  private static final byte PRESENT = 2;

  public static final RunSet EMPTY = new RunSet(List.of());

  public final List<RunFile> all;
  public final RunFile[] state;
  public final RunFile[] records;
  public final RunFile[] requests;

  /** By table ID. Each is computed on first use, from the state runs. Races only repeat that. */
  private final byte[] tablePresences = new byte[1 << Byte.SIZE];

  public RunSet(List<RunFile> runs) {
    all = List.copyOf(runs);
    state = selectRuns(runs, RunKind.STATE);
    records = selectRuns(runs, RunKind.RECORDS);
    requests = selectRuns(runs, RunKind.REQUESTS);
  }

  public List<RunFile> getRuns(RunKind kind) {
    return List.of(selectRuns(all, kind));
  }

  /** Returns the value of a state key in the newest run that has it, or null if it is deleted. */
  public byte @Nullable [] findValue(byte[] key, long hash) {
    for (int index = state.length - 1; index >= 0; index--) {
      if (state[index].mayContain(key, hash)) {
        Cursor entry = new RunCursor(state[index], key, key);
        if (entry.advanceEntry() && entry.compareKey(key) == 0) {
          return entry.deleted ? null : entry.copyValue();
        }
      }
    }
    return null;
  }

  public boolean containsKey(byte[] key, long hashSeed) {
    return findValue(key, RunKeys.hashKey(key, 0, key.length, hashSeed)) != null;
  }

  /** Returns whether a run has the tombstone of a stream. */
  public boolean hasTombstones() {
    return containsTable(Table.TOMBSTONES.id());
  }

  /** Returns false if no run has a key of the table, not even a deleted one. */
  public boolean containsTable(int tableId) {
    byte presence = tablePresences[tableId];
    if (presence == UNKNOWN) {
      byte[] key = {(byte) tableId};
      presence = ABSENT;
      for (RunFile run : state) {
        Cursor entry = new RunCursor(run, key, key);
        if (entry.advanceEntry() && entry.keyBytes[entry.keyOffset] == key[0]) {
          presence = PRESENT;
        }
      }
      tablePresences[tableId] = presence;
    }
    return presence == PRESENT;
  }

  /** Returns the first slot from {@code startSlot} with a deleted stream, or the slot count. */
  public int findTombstoneSlot(int startSlot) {
    byte[] key = RunKeys.createKey(Table.TOMBSTONES.id(), Keys.encodeSlot(startSlot));
    int slot = Slots.COUNT;
    for (RunFile run : state) {
      Cursor entry = new RunCursor(run, key, key);
      if (entry.advanceEntry() && entry.keyBytes[entry.keyOffset] == key[0]) {
        slot = Math.min(slot, Keys.decodeSlot(entry.wrapTableKey(), 0));
      }
    }
    return slot;
  }

  /** Groups adjacent runs of ascending slot ranges, which together are like one run. */
  public static List<List<RunFile>> groupRuns(List<RunFile> runs) {
    List<List<RunFile>> groups = new ArrayList<>();
    for (int start = 0, end = 1; end <= runs.size(); end++) {
      if (end == runs.size()
          || runs.get(end).info.slots().getStart() < runs.get(end - 1).info.slots().getEnd()) {
        groups.add(runs.subList(start, end));
        start = end;
      }
    }
    return groups;
  }

  public RunSet addRuns(List<RunFile> newest) {
    return new RunSet(Stream.concat(all.stream(), newest.stream()).toList());
  }

  /** Replaces {@code inputs}, which are adjacent within their kind, with {@code outputs}. */
  public RunSet replaceRuns(List<RunFile> inputs, List<RunFile> outputs) {
    List<RunFile> runs = new ArrayList<>(all);
    runs.addAll(runs.indexOf(inputs.getFirst()), outputs);
    runs.removeAll(inputs);
    return new RunSet(runs);
  }

  private static RunFile[] selectRuns(List<RunFile> runs, RunKind kind) {
    return runs.stream().filter(run -> run.info.kind() == kind).toArray(RunFile[]::new);
  }
}
