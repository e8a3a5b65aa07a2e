package io.pinlog.storage.runs;

import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.RunSet;
import io.pinlog.storage.runs.memtable.Memtable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last commit of a store, and its transitions. The monitor is never held during I/O. While no
 * transaction is open, its holder may freeze the active memtable, whichever thread that is.
 */
final class StoreState {
  /** Beyond this, a request for a flush waits, since it would only add a small run. */
  private static final int MAX_REQUESTED_FROZEN_COUNT = 2;

  private final RunEnvironment environment;
  private final Runnable freezeListener;

  /** Holds a reference to its layout, until the state is released. */
  private volatile Commit commit;

  /** Once set, nothing is written until the state is replaced. */
  private volatile @Nullable RuntimeException failure;

  private volatile boolean released;
  private boolean transactionOpen;
  private volatile boolean freezeRequested;

  /** Whether there has been a commit since the last freeze. */
  private boolean dirty;

  StoreState(RunEnvironment environment, Commit commit, Runnable freezeListener) {
    this.environment = environment;
    this.commit = commit;
    this.freezeListener = freezeListener;
  }

  static UncheckedIOException createClosedException() {
    return new UncheckedIOException(new IOException("The history store is closed"));
  }

  /** Returns the last commit, whose layout may be released at any time. */
  Commit getCommit() {
    Commit current = commit;
    if (released) {
      throw createClosedException();
    }
    return current;
  }

  /** Returns the last commit with a reference to its layout. */
  Commit retainCommit() {
    while (true) {
      // A layout is released only after its successor is published, so a retry finds a newer one.
      Commit current = getCommit();
      if (current.layout().references.tryRetain()) {
        return current;
      }
    }
  }

  /** Like {@link #retainCommit}, but returns null if the store has failed or is closed. */
  synchronized @Nullable Commit retainUsableCommit() {
    return isUsable() ? retainCommit() : null;
  }

  SlotRange getSlots() {
    return commit.slots();
  }

  long getActiveBytes() {
    return commit.active().sizeBytes();
  }

  /** Returns the active bytes, or 0 if a request to freeze them would have no further effect. */
  long getFreezableBytes() {
    return freezeRequested || !isUsable() ? 0 : getActiveBytes();
  }

  long getFrozenBytes() {
    return commit.layout().frozenBytes;
  }

  boolean isUsable() {
    return failure == null;
  }

  void checkUsable() {
    RuntimeException current = failure;
    if (current != null) {
      throw current;
    }
  }

  /** Throws the failure, unless it is corruption, which a new state repairs. */
  void checkReplaceable() {
    if (!(failure instanceof CorruptDataException)) {
      checkUsable();
    }
  }

  synchronized void setFailure(RuntimeException cause) {
    if (failure == null || failure instanceof CorruptDataException) {
      failure = cause;
    }
  }

  synchronized Commit beginTransaction() {
    checkUsable();
    transactionOpen = true;
    return retainCommit();
  }

  /** Publishes {@code next} with the current layout, which may be newer than its own. */
  synchronized void commitTransaction(Commit next) {
    checkUsable();
    publishCommit(next.replaceLayout(commit.layout(), next.active()));
    dirty = true;
    endTransaction();
  }

  /** The transaction's uncommitted writes must have been rolled back. */
  synchronized void endTransaction() {
    transactionOpen = false;
    freezeIfDue();
  }

  synchronized void requestFreeze() {
    freezeRequested = dirty;
    freezeIfDue();
  }

  /** Freezes the active memtable if it has a commit. No transaction may be open. */
  synchronized void freezeMemtable() {
    if (!dirty || !isUsable()) {
      return;
    }
    Layout layout = commit.layout();
    List<Layout.Frozen> frozen = new ArrayList<>(layout.frozen);
    frozen.add(
        new Layout.Frozen(
            commit.active(), commit.appliedIndex(), commit.descriptor(), commit.slots()));
    Memtable memtable = environment.createMemtable();
    publishCommit(
        commit.replaceLayout(
            new Layout(layout.hashSeed, layout.runs, frozen, memtable), memtable.createSnapshot()));
    memtable.references.release();
    dirty = false;
    freezeRequested = false;
    freezeListener.run();
  }

  /** Publishes {@code runs}, which replace the previous runs and the oldest frozen memtables. */
  synchronized void installRuns(RunSet runs, int flushedCount) {
    Layout layout = commit.layout();
    List<Layout.Frozen> frozen = layout.frozen.subList(flushedCount, layout.frozen.size());
    publishCommit(
        commit.replaceLayout(
            new Layout(layout.hashSeed, runs, frozen, layout.active), commit.active()));
    freezeIfDue();
  }

  synchronized void replaceState(Manifest manifest) {
    publishCommit(Commit.createForManifest(manifest, environment));
    dirty = false;
    freezeRequested = false;
    if (failure instanceof CorruptDataException) {
      failure = null;
    }
  }

  synchronized void releaseState() {
    released = true;
    environment.addMemtableBytes(-getActiveBytes(), -getFrozenBytes());
    commit.layout().references.release();
  }

  private void freezeIfDue() {
    if (!transactionOpen
        && (getActiveBytes() >= environment.getMaxMemtableBytes()
            || (freezeRequested && commit.layout().frozen.size() < MAX_REQUESTED_FROZEN_COUNT))) {
      freezeMemtable();
    }
  }

  private void publishCommit(Commit next) {
    Commit previous = commit;
    commit = next;
    environment.addMemtableBytes(
        next.active().sizeBytes() - previous.active().sizeBytes(),
        next.layout().frozenBytes - previous.layout().frozenBytes);
    if (!previous.layout().equals(next.layout())) {
      previous.layout().references.release();
    }
  }
}
