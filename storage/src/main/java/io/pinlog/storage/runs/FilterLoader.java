package io.pinlog.storage.runs;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.file.RequestFilter;
import io.pinlog.storage.runs.file.RunFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Divides a node's budget between the {@link RequestFilter}s of all its requests runs, in the
 * background. Every lookup tests every run of its store, so a layer saves equally many disk reads
 * in a small run and in a large one, and each further layer an eighth as many. Layers are therefore
 * ranked by their size times eight to the power of their index.
 */
final class FilterLoader {
  private static final double LAYER_BENEFIT_RATIO = 8;

  private record Layer(RunStore store, RunFile run, int index) {
    long getSizeBytes() {
      return run.requestFilter.getLayerBytes(index);
    }

    double getCost() {
      return (double) getSizeBytes() * Math.pow(LAYER_BENEFIT_RATIO, index);
    }

    boolean isLoaded() {
      return index < run.requestFilter.getLayerCount();
    }
  }

  private final RunEnvironment environment;

  // Only the running step uses these three.
  private final Set<RunFile> damagedRuns = Collections.newSetFromMap(new WeakHashMap<>());
  private final Set<RunFile> loadedRuns = new LinkedHashSet<>();
  private final List<Commit> retainedCommits = new ArrayList<>();

  private volatile long usedBytes;
  private boolean active;
  private boolean changed;

  FilterLoader(RunEnvironment environment) {
    this.environment = environment;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Must follow each change of the stores or of their runs. */
  synchronized void requestUpdate() {
    changed = true;
    if (!active) {
      active = true;
      environment.scheduleTask(0, this::runStep);
    }
  }

  private void runStep() {
    synchronized (this) {
      changed = false;
    }
    boolean loaded;
    try {
      loaded = loadNextRun(rankLayers());
    } finally {
      retainedCommits.forEach(commit -> commit.layout().references.release());
      retainedCommits.clear();
    }
    synchronized (this) {
      active = loaded || changed;
      if (active) {
        environment.scheduleTask(0, this::runStep);
      }
    }
  }

  /** Returns the layers of the current runs, the best first, and frees those of all other runs. */
  private List<Layer> rankLayers() {
    List<Layer> layers = new ArrayList<>();
    Set<RunFile> obsoleteRuns = new LinkedHashSet<>(loadedRuns);
    for (RunStore store : environment.stores) {
      Commit commit = store.state.retainUsableCommit();
      if (commit == null) {
        continue;
      }
      retainedCommits.add(commit);
      for (RunFile run : commit.layout().runs.requests) {
        obsoleteRuns.remove(run);
        if (!tryRead(store, run, () -> run.requestFilter.getLayerBytes(0))) {
          freeLayers(run, 0);
        } else {
          for (int index = 0; index < RequestFilter.LAYER_COUNT; index++) {
            layers.add(new Layer(store, run, index));
          }
        }
      }
    }
    obsoleteRuns.forEach(run -> freeLayers(run, 0));
    layers.sort(Comparator.comparingDouble(Layer::getCost));
    return layers;
  }

  /** Loads the best missing layer, with the others that its run deserves. */
  private boolean loadNextRun(List<Layer> layers) {
    long budgetBytes = environment.options.filterBytes();
    // A layer is freed only for lack of space, so the slack keeps marginal ones from alternating.
    long remainingBytes = budgetBytes - budgetBytes / 16;
    Map<RunFile, Integer> layerCounts = new HashMap<>();
    List<Layer> surplus = new ArrayList<>();
    List<Layer> missing = new ArrayList<>();
    for (Layer layer : layers) {
      if (layer.getSizeBytes() <= remainingBytes
          && layerCounts.getOrDefault(layer.run, 0) == layer.index) {
        remainingBytes -= layer.getSizeBytes();
        layerCounts.put(layer.run, layer.index + 1);
        if (!layer.isLoaded() && (missing.isEmpty() || missing.getFirst().run.equals(layer.run))) {
          missing.add(layer);
        }
      } else if (layer.isLoaded()) {
        surplus.add(layer);
      }
    }
    if (missing.isEmpty()) {
      return false;
    }
    long missingBytes = missing.stream().mapToLong(Layer::getSizeBytes).sum();
    while (usedBytes + missingBytes > budgetBytes && !surplus.isEmpty()) {
      Layer layer = surplus.removeLast();
      freeLayers(layer.run, layer.index);
    }
    Layer last = missing.getLast();
    if (tryRead(last.store, last.run, () -> last.run.requestFilter.loadLayers(last.index + 1))) {
      loadedRuns.add(last.run);
      addUsedBytes(missingBytes);
    }
    return true;
  }

  /** A damaged run is read once. Its lookups then read the file, and only some meet the damage. */
  private boolean tryRead(RunStore store, RunFile run, Runnable read) {
    if (damagedRuns.contains(run)) {
      return false;
    }
    try {
      read.run();
      return true;
    } catch (CorruptDataException e) {
      damagedRuns.add(run);
      store.reportCorruptRun(run, e);
      return false;
    }
  }

  private void freeLayers(RunFile run, int keptCount) {
    RequestFilter filter = run.requestFilter;
    while (filter.getLayerCount() > keptCount) {
      filter.freeLastLayer();
      addUsedBytes(-filter.getLayerBytes(filter.getLayerCount()));
    }
    if (keptCount == 0) {
      loadedRuns.remove(run);
    }
  }

  private synchronized void addUsedBytes(long sizeBytes) {
    usedBytes += sizeBytes;
  }
}
