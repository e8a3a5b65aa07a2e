package io.pinlog.storage.runs;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.Slots;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKind;
import io.pinlog.storage.runs.file.RunSet;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The merges that are due for a manifest. Adjacent runs are merged once the result would be a fixed
 * multiple, the fan-in, of the largest of them. Records have a wide fan-in, because they are large
 * and an append never reads them. The other kinds have a narrow one, because it does.
 */
final class MergePlan {
  private static final int INDEX_FAN_IN = 4;

  /** Smaller runs count as this many blocks, so that their differences in size do not matter. */
  private static final int MIN_RUN_BLOCK_COUNT = 32;

  /** Bounds the temporary space and the duration of a merge of records. */
  private static final long MAX_RECORD_RUN_BYTES = 4L << 30;

  /** A rewrite of records copies at most one byte for each that it frees. */
  private static final double RECORD_GARBAGE_RATIO = 1.0 / 2;

  /** The other kinds are smaller, and hold what remains of a deleted stream. */
  private static final double INDEX_GARBAGE_RATIO = 1.0 / 3;

  /** Bounds the read buffers of a merge. */
  private static final int MAX_INPUT_COUNT = 96;

  /** Writes slow down once this many runs more than three times the fan-in wait for a merge. */
  private static final int THROTTLE_RUN_COUNT = 16;

  /** 0 or less while merges keep up; it rises by 1 with every 4 runs that they fall behind. */
  final double writePressure;

  private record DueMerge(List<RunFile> runs, double urgency) {}

  private final StoreOptions options;
  private final Map<RunFile, Long> garbageBytes;
  private final long totalGarbageBytes;
  private final Map<RunKind, DueMerge> dueMerges = new EnumMap<>(RunKind.class);

  MergePlan(Manifest manifest, StoreOptions options) {
    this(manifest, options, Map.of(), Set.of(), MergeBoundaries.NONE);
  }

  /**
   * Plans at most one merge for each kind of run.
   *
   * @param garbageBytes for the runs that have an estimate, the size of their deleted data
   * @param purgedRuns the runs that a purge must rewrite
   */
  MergePlan(
      Manifest manifest,
      StoreOptions options,
      Map<RunFile, Long> garbageBytes,
      Set<RunFile> purgedRuns,
      MergeBoundaries boundaries) {
    this.options = options;
    this.garbageBytes = garbageBytes;
    totalGarbageBytes = sumGarbageBytes(manifest.runs().all);
    int excessCount = 0;
    for (RunKind kind : RunKind.ALL) {
      List<RunFile> runs = manifest.runs().getRuns(kind);
      List<RunFile> tier =
          boundaries.divideRuns(runs).reversed().stream()
              .map(segment -> findDueRuns(kind, segment))
              .filter(due -> !due.isEmpty())
              .findFirst()
              .orElse(List.of());
      excessCount =
          Math.max(excessCount, countGroups(tier) - 3 * getFanIn(kind) - THROTTLE_RUN_COUNT);
      if (tier.isEmpty()) {
        // After a split, each run with the other half's keys is rewritten, or dropped.
        tier =
            runs.stream()
                .filter(
                    run ->
                        purgedRuns.contains(run)
                            || !Slots.containsRange(manifest.slots(), run.info.slots()))
                .limit(1)
                .toList();
      }
      DueMerge due = new DueMerge(tier, (double) countGroups(tier) / getFanIn(kind));
      DueMerge reclamation = planReclamation(kind, runs);
      if (kind == RunKind.STATE) {
        reclamation = new DueMerge(boundaries.limitPrefix(reclamation.runs), reclamation.urgency);
      }
      due = reclamation.urgency > due.urgency ? reclamation : due;
      boolean purgingState = kind == RunKind.STATE && runs.stream().anyMatch(purgedRuns::contains);
      dueMerges.put(kind, purgingState ? new DueMerge(runs, due.urgency) : due);
    }
    writePressure = excessCount / 4.0;
  }

  long getBacklogBytes() {
    return dueMerges.values().stream().mapToLong(due -> RunFile.sumSizes(due.runs)).sum();
  }

  long getGarbageBytes() {
    return totalGarbageBytes;
  }

  /**
   * Returns 0 if no merge is due. It is 1 for as many due runs as the fan-in, or if half of the
   * kind's bytes are garbage that is due.
   */
  double getUrgency(RunKind kind) {
    return requireNonNull(dueMerges.get(kind)).urgency;
  }

  long estimateOutputBytes(RunKind kind) {
    List<RunFile> inputs = selectInputs(kind);
    return RunFile.sumSizes(inputs) - sumGarbageBytes(inputs);
  }

  /** Returns the oldest due runs that fit in one merge. */
  List<RunFile> selectInputs(RunKind kind) {
    List<RunFile> due = requireNonNull(dueMerges.get(kind)).runs;
    List<List<RunFile>> groups = RunSet.groupRuns(due);
    List<RunFile> inputs = new ArrayList<>();
    long sizeBytes = 0;
    for (int index = 0;
        index < Math.min(groups.size(), MAX_INPUT_COUNT) && sizeBytes < getMaxRunBytes(kind);
        index++) {
      inputs.addAll(groups.get(index));
      sizeBytes += RunFile.sumSizes(groups.get(index));
    }
    return inputs;
  }

  /**
   * A run of records can be rewritten alone. Garbage of the other kinds disappears only in a merge
   * with the newer run that deletes or cancels it.
   */
  private DueMerge planReclamation(RunKind kind, List<RunFile> runs) {
    List<RunFile> eligible;
    if (kind == RunKind.RECORDS) {
      eligible =
          runs.stream().filter(run -> hasGarbage(List.of(run), RECORD_GARBAGE_RATIO)).toList();
    } else {
      eligible = hasGarbage(runs, INDEX_GARBAGE_RATIO) ? runs : List.of();
    }
    return new DueMerge(
        runs.stream()
            .dropWhile(run -> !eligible.contains(run))
            .takeWhile(eligible::contains)
            .toList(),
        2.0 * sumGarbageBytes(eligible) / Math.max(1, RunFile.sumSizes(runs)));
  }

  private boolean hasGarbage(List<RunFile> runs, double minRatio) {
    return sumGarbageBytes(runs) >= minRatio * RunFile.sumSizes(runs);
  }

  private long sumGarbageBytes(List<RunFile> runs) {
    return Math.min(
        RunFile.sumSizes(runs),
        runs.stream().mapToLong(run -> garbageBytes.getOrDefault(run, 0L)).sum());
  }

  /** Returns the due range of runs with the smallest members, which is the cheapest per run. */
  private List<RunFile> findDueRuns(RunKind kind, List<RunFile> runs) {
    long minBytes = (long) MIN_RUN_BLOCK_COUNT * options.blockBytes();
    List<List<RunFile>> groups = RunSet.groupRuns(runs);
    long[] sizes =
        groups.stream().mapToLong(group -> Math.max(minBytes, RunFile.sumSizes(group))).toArray();
    List<RunFile> due = List.of();
    long sizeLimit = getMaxRunBytes(kind) / INDEX_FAN_IN;
    for (int index = 0; index < sizes.length; index++) {
      if (sizes[index] < sizeLimit) {
        Window window = Window.extendAround(sizes, index, sizes[index]);
        // Many runs of very different sizes are worth a merge with less growth.
        int growth =
            window.end - window.start >= 2 * getFanIn(kind)
                ? Math.min(INDEX_FAN_IN, getFanIn(kind))
                : getFanIn(kind);
        if (window.sizeBytes >= Math.min(growth * sizes[index], getMaxRunBytes(kind))) {
          // A slightly larger neighbor would otherwise stay behind until the next tier's merge.
          window =
              Window.extendAround(
                  sizes,
                  index,
                  Math.max(
                      sizes[index],
                      Math.min(window.sizeBytes / 2, getMaxRunBytes(kind) / INDEX_FAN_IN)));
          due = groups.subList(window.start, window.end).stream().flatMap(List::stream).toList();
          sizeLimit = sizes[index];
        }
      }
    }
    return due;
  }

  private static int countGroups(List<RunFile> runs) {
    return RunSet.groupRuns(runs).size();
  }

  private int getFanIn(RunKind kind) {
    return kind == RunKind.RECORDS ? options.recordFanIn() : INDEX_FAN_IN;
  }

  private static long getMaxRunBytes(RunKind kind) {
    return kind == RunKind.RECORDS ? MAX_RECORD_RUN_BYTES : Long.MAX_VALUE;
  }

  private record Window(int start, int end, long sizeBytes) {
    /** Returns the widest range around {@code index} without a run above {@code maxBytes}. */
    static Window extendAround(long[] sizes, int index, long maxBytes) {
      int start = index;
      while (start > 0 && sizes[start - 1] <= maxBytes) {
        start--;
      }
      int end = start;
      long sizeBytes = 0;
      while (end < sizes.length && sizes[end] <= maxBytes) {
        sizeBytes += sizes[end++];
      }
      return new Window(start, end, sizeBytes);
    }
  }
}
