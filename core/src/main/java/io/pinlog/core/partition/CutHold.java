package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import io.pinlog.api.SignalEvents;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HoldResponse;
import io.pinlog.api.v1.SignalEvent;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.core.history.HistoryView;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Keeps a view of each commit while a backup chooses its cut, so that no write has to wait for that
 * choice. Thread-safe; the applying thread never waits for a read.
 */
public final class CutHold implements AutoCloseable {
  /** Bounds the memory of a hold, which otherwise ends within seconds. */
  private static final int MAX_COMMIT_COUNT = 100_000;

  private final NavigableMap<Long, HistoryView> viewsByLogIndex = new TreeMap<>();
  private final List<SignalEvent> unrecordedEvents = new ArrayList<>();
  private long logIndexOffset;
  private boolean isSealed;
  private boolean hasMissedCommit;

  synchronized boolean isSealed() {
    return isSealed;
  }

  /** Keeps the last commit. A commit's log index is {@code offset} above its applied index. */
  synchronized void start(Supplier<HistoryView> opener, long offset) {
    logIndexOffset = offset;
    HistoryView first = opener.get();
    viewsByLogIndex.put(offset + first.getAppliedIndex(), first);
  }

  /** {@code newEvents} are those of the commit that have no record. */
  synchronized void addCommit(
      long appliedIndex, Supplier<HistoryView> opener, List<SignalEvent> newEvents) {
    if (viewsByLogIndex.size() >= MAX_COMMIT_COUNT) {
      missCommit();
    } else if (!isSealed
        && !viewsByLogIndex.isEmpty()
        && logIndexOffset + appliedIndex > viewsByLogIndex.lastKey()) {
      viewsByLogIndex.put(logIndexOffset + appliedIndex, opener.get());
      unrecordedEvents.addAll(newEvents);
    }
  }

  synchronized void missCommit() {
    hasMissedCommit |= !isSealed;
    isSealed = true;
  }

  /** Describes the newest commit, with only those parts of its catalog that a cut depends on. */
  public HoldResponse describeCommits(boolean seals) {
    HoldResponse.Builder response = HoldResponse.newBuilder();
    HistoryView newest;
    synchronized (this) {
      if (hasMissedCommit) {
        throw createRefusal(ErrorCode.NOT_FOUND, "The hold has missed a change of the state");
      }
      newest = viewsByLogIndex.lastEntry().getValue();
      if (seals) {
        isSealed = true;
        response.addAllCommitIndexes(viewsByLogIndex.keySet()).addAllEvents(unrecordedEvents);
      }
    }
    BackupResponse partition = describeView(newest);
    if (seals) {
      addEvents(newest, response.getCommitIndexes(0), partition.getLogIndex(), response);
    }
    return response
        .setPartition(
            partition.toBuilder()
                .setCatalog(
                    StoredCatalog.newBuilder()
                        .setConfigurationIndex(partition.getCatalog().getConfigurationIndex())))
        .build();
  }

  private static void addEvents(
      HistoryView view, long lowIndex, long highIndex, HoldResponse.Builder response) {
    SubscriptionCursor cursor =
        SubscriptionCursor.newBuilder().setSlots(view.getSlots()).setLowIndex(lowIndex).build();
    while (cursor.getLowIndex() < highIndex) {
      cursor =
          view.scanChanges(
              cursor,
              highIndex,
              _ -> true,
              change -> {
                response.addAllEvents(SignalEvents.listEvents(change));
                return true;
              });
    }
  }

  /** Releases every view but that at {@code logIndex}, which stays open until {@link #close}. */
  public synchronized HistoryView selectView(long logIndex) {
    HistoryView selected = viewsByLogIndex.remove(logIndex);
    if (selected == null) {
      throw createRefusal(ErrorCode.NOT_FOUND, "The hold has no commit at log index %d", logIndex);
    }
    close();
    viewsByLogIndex.put(logIndex, selected);
    return selected;
  }

  public static BackupResponse describeView(HistoryView view) {
    Catalog catalog = Catalog.loadCatalog(view, Catalog.EMPTY);
    return BackupResponse.newBuilder()
        .setCatalog(catalog.getStored())
        .setLogIndex(catalog.toLogIndex(view.getAppliedIndex()))
        .setLastDeletionIndex(DeletionNotices.getLastDeletionIndex(view))
        .build();
  }

  @Override
  public synchronized void close() {
    isSealed = true;
    viewsByLogIndex.values().forEach(HistoryView::close);
    viewsByLogIndex.clear();
  }
}
