package io.pinlog.core;

import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BuildInfo;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatchOrBuilder;
import io.pinlog.api.v1.Response;
import io.pinlog.core.command.Command;
import io.pinlog.core.command.EncodedRecord;
import io.pinlog.core.command.LogEntry;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.MeteredTransaction;
import io.pinlog.core.history.WriteHasher;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateExport;
import io.pinlog.core.replica.StateImport;
import io.pinlog.core.replica.StateMachine;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes batches, manages transactions and transfers state for a state machine whose state is in a
 * {@link HistoryStore}. The caller closes the store.
 */
public abstract class HistoryStateMachine implements GroupStateMachine {
  /** A transaction spans a batch of entries, unless it grows beyond this size. */
  private static final long MAX_TRANSACTION_BYTES = 4 << 20;

  /** An entry that has written this much defers its other commands. */
  private static final long ENTRY_BUDGET_BYTES = 64 << 20;

  private static final Response DEFERRED_RESPONSE =
      Failures.createResponse(
          ErrorCode.OVERLOADED, "Earlier commands of the log entry have written too much; retry");

  private record Marker(long markerId, CompletableFuture<HistoryView> view) {}

  private static final class LazyResponses extends AbstractList<Response> implements RandomAccess {
    private final List<Supplier<Response>> suppliers;

    LazyResponses(List<Supplier<Response>> suppliers) {
      this.suppliers = suppliers;
    }

    @Override
    public Response get(int index) {
      return suppliers.get(index).get();
    }

    @Override
    public int size() {
      return suppliers.size();
    }
  }

  private final HistoryStore store;
  private final WriteHasher hasher = new WriteHasher();
  private final WriteHashes writeHashes = new WriteHashes();
  private final RevokedTokens revokedTokens = new RevokedTokens();
  private volatile @Nullable Marker expectedMarker;
  private @Nullable HistoryTransaction transaction;
  private long appliedIndex;
  private ByteString descriptor;
  private BuildInfo build = FeatureLevels.CURRENT_BUILD;

  /** Caches the {@link StoredFeatureLevel}; 0 until the next entry has read it. */
  private int featureLevel;

  /** Set while the transaction holds part of an entry, and so must never commit. */
  private @Nullable RuntimeException storageFailure;

  protected HistoryStateMachine(HistoryStore store) {
    this.store = store;
    this.appliedIndex = store.getAppliedIndex();
    this.descriptor = store.getDescriptor();
    writeHashes.restartAt(appliedIndex);
    try (HistoryView view = store.openView()) {
      revokedTokens.loadKeys(view);
    } catch (CorruptDataException e) {
      // The first command reads the table again, and its exception starts the repair.
    }
  }

  @Override
  public final void setBuild(BuildInfo build) {
    this.build = build;
  }

  @Override
  public final @Nullable Set<String> findRevocationKeys() {
    return revokedTokens.findKeys();
  }

  @Override
  public final WriteHashes getWriteHashes() {
    return writeHashes;
  }

  @Override
  public final int getFeatureLevel() {
    return featureLevel;
  }

  /**
   * Applies one command of the entry at {@code index}. An exception undoes the command's writes and
   * becomes its response. A returned failure keeps the writes. The response is built only if it is
   * read, which no follower does, so the supplier must use only immutable values.
   */
  protected abstract Supplier<Response> applyDecodedCommand(
      HistoryTransaction transaction, long index, Command command);

  /** Answers a query on any thread. An exception becomes the response. */
  protected abstract Response answerQuery(HistoryView view, Request query);

  /** Converts the stored state, before the commands of the entry that raises the feature level. */
  protected void onFeatureLevelRaised(HistoryTransaction transaction, int oldLevel, int newLevel) {}

  /** Follows the commands of an entry. It may commit {@code current}, or replace the state. */
  protected void finishEntry(HistoryTransaction current, ByteString currentDescriptor) {}

  /** Writes the state that commands have changed only in memory. */
  protected void prepareCommit(HistoryTransaction transaction) {}

  /** Called after a transaction has become visible to queries. */
  protected void onCommit() {}

  /** Returns why a revocation that this group has just stored must not be acknowledged. */
  protected Optional<PinlogException> findRevocationFailure(HistoryTransaction transaction) {
    return Optional.empty();
  }

  /**
   * Called after an import, a split or a deletion has replaced the state, which invalidates every
   * cache.
   */
  protected void onStateReplaced(HistoryView view) {}

  @Override
  public final List<Response> applyCommand(long index, byte[] data) {
    LogEntry entry = LogEntry.decodeEntry(index, data);
    RequestBatchOrBuilder batch = entry.header();
    HistoryTransaction current = getTransaction();
    if (featureLevel == 0 || batch.getFeatureLevel() > featureLevel) {
      applyFeatureLevel(current, index, batch.getFeatureLevel());
    }
    if (featureLevel < build.getMinFeatureLevel() && !entry.commands().isEmpty()) {
      requirePeerState(index);
    }
    for (Command command : entry.commands()) {
      if (command instanceof Command.Append append) {
        for (EncodedRecord record : append.records()) {
          current.announceAppend(append.stream(), record.requestId());
        }
      }
      if (!(command instanceof Command.Append append
          && append.records().getFirst().header().getKind() == RecordKind.EVENT)) {
        current.announceReplay();
      }
    }
    List<Supplier<Response>> responses = new ArrayList<>(entry.commands().size());
    MeteredTransaction metered = new MeteredTransaction(current, hasher);

    for (Command command : entry.commands()) {
      if (metered.isExhausted() || metered.getWrittenBytes() > ENTRY_BUDGET_BYTES) {
        responses.add(() -> DEFERRED_RESPONSE);
        continue;
      }
      current.setSavepoint();
      try {
        responses.add(routeCommand(metered, index, command));
      } catch (CorruptDataException | UncheckedIOException e) {
        // Storage errors are local to this replica, so they must not decide a replicated result.
        storageFailure = e;
        throw e;
      } catch (RuntimeException e) {
        current.rollbackToSavepoint();
        responses.add(PinlogException.from(e)::toResponse);
      }
    }
    appliedIndex = index;
    writeHashes.addEntry(index, hasher.takeHash());
    try {
      finishEntry(current, descriptor);
    } catch (RuntimeException e) {
      storageFailure = e;
      throw e;
    }
    if (transaction != null && current.getSizeBytes() > MAX_TRANSACTION_BYTES) {
      finishBatch();
    }
    if (batch.getMarkerId() != 0) {
      applyMarker(batch.getMarkerId());
    }
    return new LazyResponses(responses);
  }

  @Override
  public final CompletableFuture<HistoryView> openViewAtMarker(long markerId) {
    Marker marker = new Marker(markerId, new CompletableFuture<>());
    expectedMarker = marker;
    return marker.view();
  }

  @Override
  public final long estimateStoredBytes() {
    return store.estimateStoredBytes();
  }

  @Override
  public final void rejectState() {
    store.rejectState();
  }

  @Override
  public final void applyDescriptor(long index, byte[] newDescriptor) {
    appliedIndex = index;
    writeHashes.addEntry(index, 0);
    descriptor = ByteString.copyFrom(newDescriptor);
  }

  @Override
  public final void finishBatch() {
    if (appliedIndex != store.getAppliedIndex()) {
      prepareCommit(getTransaction());
      getTransaction().commit(appliedIndex, descriptor);
      transaction = null;
      onCommit();
    }
  }

  @Override
  public final Response executeQuery(Request query) {
    try (HistoryView view = store.openView()) {
      return answerQuery(view, query);
    } catch (CorruptDataException e) {
      throw e;
    } catch (UncheckedIOException e) {
      return Failures.createResponse(ErrorCode.UNAVAILABLE, "The replica is unreadable: " + e);
    } catch (RuntimeException e) {
      return PinlogException.from(e).toResponse();
    }
  }

  @Override
  public final long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public final byte[] getDescriptor() {
    return descriptor.toByteArray();
  }

  @Override
  public final long getDurableIndex() {
    return store.getDurableIndex();
  }

  @Override
  public final void requestFlush() {
    finishBatch();
    store.requestFlush();
  }

  @Override
  public final StateExport exportState() {
    finishBatch();
    StateExport export = store.exportState();
    boolean ordered = areRecordsOrdered();
    return new StateExport() {
      @Override
      public void resumeFrom(byte[] resumePoint) {
        export.resumeFrom(ordered ? resumePoint : new byte[0]);
      }

      @Override
      public byte @Nullable [] readChunk() {
        return export.readChunk();
      }

      @Override
      public void close() {
        export.close();
      }
    };
  }

  @Override
  public final StateImport importState(long index, byte[] newDescriptor) {
    return reloadAfter(store.importState(index, ByteString.copyFrom(newDescriptor)));
  }

  @Override
  public final StateImport resumeImport(long index, byte[] newDescriptor, boolean stateIntact) {
    return reloadAfter(
        store.resumeImport(
            index, ByteString.copyFrom(newDescriptor), stateIntact && areRecordsOrdered()));
  }

  /** Returns whether each later record will have a higher log index than all stored ones. */
  protected boolean areRecordsOrdered() {
    return true;
  }

  private StateImport reloadAfter(StateImport stateImport) {
    return new StateImport() {
      @Override
      public byte @Nullable [] getResumePoint() {
        return stateImport.getResumePoint();
      }

      @Override
      public void writeChunk(byte[] chunk) {
        stateImport.writeChunk(chunk);
      }

      @Override
      public void commitImport() {
        stateImport.commitImport();
        reloadState();
      }

      @Override
      public void abortImport() {
        stateImport.abortImport();
      }
    };
  }

  @Override
  public final void copyState(StateMachine<?> parent, long index, byte[] newDescriptor) {
    HistoryStateMachine source = (HistoryStateMachine) parent;
    source.finishBatch();
    store.copyState(source.store, getSlots(), index, ByteString.copyFrom(newDescriptor));
    reloadState();
  }

  protected final HistoryView openView() {
    return store.openView();
  }

  /** Commits the non-command entry at {@code index} by itself, and reloads every cache. */
  protected final void commitSeparately(
      long index, byte[] newDescriptor, Consumer<HistoryTransaction> writer) {
    finishBatch();
    writer.accept(getTransaction());
    applyDescriptor(index, newDescriptor);
    finishBatch();
    reloadState();
  }

  @Override
  public final void deleteState() {
    store.deleteState();
    reloadState();
  }

  private Supplier<Response> routeCommand(HistoryTransaction current, long index, Command command) {
    if (revokedTokens.findKeys() == null) {
      revokedTokens.loadKeys(current);
    }
    if (!(command instanceof Command.Parsed(Request request) && request.hasRevokeToken())) {
      return applyDecodedCommand(current, index, command);
    } else if (featureLevel < FeatureLevels.FOURTH_LEVEL) {
      // An older build parses it as a request without an operation.
      return applyDecodedCommand(
          current, index, new Command.Parsed(request.toBuilder().clearOperation().build()));
    }
    Response stored = revokedTokens.revokeToken(current, getSlots(), request);
    Response response =
        findRevocationFailure(current).map(PinlogException::toResponse).orElse(stored);
    return () -> response;
  }

  /** Stops the node at a level that it does not support, because this replica would diverge. */
  private void applyFeatureLevel(HistoryTransaction current, long index, int entryLevel) {
    int oldLevel = StoredFeatureLevel.readLevel(current);
    featureLevel = StoredFeatureLevel.raiseLevel(current, entryLevel);
    if (featureLevel > build.getMaxFeatureLevel()) {
      storageFailure =
          new IllegalStateException(
              "Log entry %d requires feature level %d, but this is %s"
                  .formatted(index, featureLevel, FeatureLevels.describeBuild(build)));
      throw storageFailure;
    }

    if (featureLevel > oldLevel) {
      try {
        onFeatureLevelRaised(current, oldLevel, featureLevel);
      } catch (RuntimeException e) {
        storageFailure = e;
        throw e;
      }
    }
  }

  /**
   * The log of an idle partition can have commands of a level that this build no longer implements.
   */
  private void requirePeerState(long index) {
    storageFailure =
        new CorruptDataException(
            "Log entry %d has feature level %d, but this is %s, so the replica needs the state of a peer. If no peer has it, %s"
                .formatted(
                    index,
                    featureLevel,
                    FeatureLevels.describeBuild(build),
                    FeatureLevels.UPGRADE_STEPS));
    throw storageFailure;
  }

  private void applyMarker(long markerId) {
    Marker marker = expectedMarker;
    if (marker != null && marker.markerId() == markerId) {
      finishBatch();
      HistoryView view = store.openView();
      if (!marker.view().complete(view)) {
        view.close();
      }
    }
  }

  /** Must follow each replacement of the store's state. */
  protected final void reloadState() {
    Marker marker = expectedMarker;
    if (marker != null) {
      // The new state may follow the marker's entry.
      marker.view().completeExceptionally(new IllegalStateException("The state was replaced"));
    }
    transaction = null;
    storageFailure = null;
    featureLevel = 0;
    appliedIndex = store.getAppliedIndex();
    descriptor = store.getDescriptor();
    writeHashes.restartAt(appliedIndex);
    var _ = hasher.takeHash(); // A failed entry leaves the hash of its first writes.
    try (HistoryView view = store.openView()) {
      revokedTokens.loadKeys(view);
      onStateReplaced(view);
    }
  }

  private HistoryTransaction getTransaction() {
    if (storageFailure != null) {
      throw storageFailure;
    }
    if (transaction == null) {
      transaction = store.beginTransaction();
    }
    return transaction;
  }
}
