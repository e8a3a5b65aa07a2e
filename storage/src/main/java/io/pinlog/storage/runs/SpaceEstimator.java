package io.pinlog.storage.runs;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;

/** Samples the runs of one store after each change of its manifest. Calls are serialized. */
final class SpaceEstimator {
  private final RunStore store;
  private final Map<RunFile, RunSample> samples = new HashMap<>();
  private volatile Map<String, Long> bytesByType = Map.of();

  SpaceEstimator(RunStore store) {
    this.store = store;
  }

  /** Thread-safe. */
  Map<String, Long> getBytesByType() {
    return bytesByType;
  }

  /** Publishes new estimates, and starts the merges that they make due. */
  void updateEstimates(Commit commit) {
    Layout layout = commit.layout();
    samples.keySet().retainAll(new HashSet<>(layout.runs.all));
    Map<RunFile, Long> garbageBytes = new HashMap<>();
    Map<String, Long> typeTotals = new HashMap<>();
    int blockBytes = store.files.environment.options.blockBytes();
    for (RunFile run : layout.runs.all) {
      try {
        if (!RunSample.EMPTY.equals(samples.get(run))
            && (run.info.kind() == RunKind.RECORDS || layout.runs.hasTombstones())) {
          RunSample sample =
              samples.computeIfAbsent(
                  run, _ -> RunSample.readSample(run, commit.slots(), blockBytes));
          sample.bytesByType.forEach((type, bytes) -> typeTotals.merge(type, bytes, Long::sum));
          if (layout.runs.hasTombstones()) {
            garbageBytes.put(run, sample.estimateGarbageBytes(run.info.kind(), layout));
          }
        }
      } catch (CorruptDataException e) {
        store.reportCorruptRun(run, e);
        samples.put(run, RunSample.EMPTY);
      }
    }
    bytesByType = typeTotals;
    store.files.setGarbageBytes(garbageBytes);
    store.files.environment.startMerges();
  }
}
