package io.pinlog.storage.runs;

import io.pinlog.api.v1.BackupMarker;
import io.pinlog.core.history.BackupMarkerTable;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKind;
import java.util.ArrayList;
import java.util.List;

/**
 * The backup markers that merges by size do not cross, so that an increment reads only the runs
 * that follow one. A merge that reclaims space may cross them: the state is then copied in full,
 * and records are selected by their log index.
 */
record MergeBoundaries(List<BackupMarker> markers) {
  static final MergeBoundaries NONE = new MergeBoundaries(List.of());

  /** Each costs reads a few more runs. A backup location uses two. */
  private static final int MAX_COUNT = 4;

  static MergeBoundaries readBoundaries(RunStore store) {
    try (HistoryView view = store.openView()) {
      List<BackupMarker> markers = BackupMarkerTable.listMarkers(view);
      return new MergeBoundaries(
          markers.subList(Math.max(0, markers.size() - MAX_COUNT), markers.size()));
    } catch (CorruptDataException e) {
      // The replica's own reads report it.
      return NONE;
    }
  }

  /** Divides the runs of one kind at the boundaries. */
  List<List<RunFile>> divideRuns(List<RunFile> runs) {
    List<List<RunFile>> segments = new ArrayList<>();
    int start = 0;
    for (int index = 1; index < runs.size(); index++) {
      if (hasBoundary(runs.get(index - 1), runs.get(index))) {
        segments.add(runs.subList(start, index));
        start = index;
      }
    }
    segments.add(runs.subList(start, runs.size()));
    return segments;
  }

  /**
   * Returns the oldest of {@code runs}, up to the first boundary that leaves several. The garbage
   * of earlier increments is thus reclaimed first, and only that of the latest costs its boundary.
   */
  List<RunFile> limitPrefix(List<RunFile> runs) {
    int end = Math.min(2, runs.size());
    while (end < runs.size() && !hasBoundary(runs.get(end - 1), runs.get(end))) {
      end++;
    }
    return runs.subList(0, end);
  }

  private boolean hasBoundary(RunFile older, RunFile newer) {
    return markers.stream()
        .anyMatch(
            marker ->
                older.info.kind() == RunKind.RECORDS
                    ? older.info.maxLogIndex() <= marker.getLogIndex()
                        && newer.info.minLogIndex() > marker.getLogIndex()
                    : older.info.getAppliedIndex() == marker.getAppliedIndex());
  }
}
