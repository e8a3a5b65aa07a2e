package io.pinlog.core.imports;

import static io.pinlog.api.v1.BucketPhase.BUCKET_ABANDONED;
import static io.pinlog.api.v1.BucketPhase.BUCKET_ARMED;
import static io.pinlog.api.v1.BucketPhase.BUCKET_COMPLETED;
import static io.pinlog.api.v1.BucketPhase.BUCKET_IMPORTING;
import static io.pinlog.api.v1.BucketPhase.BUCKET_LIVE;

import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.FenceAttempt;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.Parking;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.RestartStreamRequest;
import io.pinlog.api.v1.RetractRequest;
import io.pinlog.api.v1.Retraction;
import io.pinlog.api.v1.SettleRequest;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One bucket, for the duration of one command. Its transitions are:
 *
 * <pre>
 * IMPORTING to ARMED      arm, with the next attempt number
 * ARMED to IMPORTING      abort of that attempt
 * ARMED to LIVE           that attempt's fence marker, in feed order
 * IMPORTING to LIVE       the marker of a manual fence
 * LIVE to IMPORTING       rollback, unless a workflow has appended
 * LIVE to COMPLETED       complete
 * IMPORTING to ABANDONED  abandon
 * ARMED or ABANDONED to IMPORTING, retracting: a new generation of the namespace
 * </pre>
 *
 * A command for another attempt changes nothing, so delayed and repeated commands are harmless.
 */
final class Bucket {
  private static final ByteString EMPTY_BASELINE = ByteString.copyFromUtf8("{\"tables\":{}}");

  private final ImportContext context;
  private final ImportNamespace namespace;
  private final SlotRange slots;
  private final BucketState storedState;
  private final BucketState.Builder state;

  Bucket(ImportContext context, String importName, int index) {
    this.context = context;
    this.namespace = Namespaces.getNamespace(context.getTransaction(), importName);
    this.slots = Imports.computeSlots(namespace.getBucketCount(), index);
    if (index < 0
        || index >= namespace.getBucketCount()
        || !Slots.containsSlot(context.getPartitionSlots(), slots.getStart())) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Import %s: bucket %d is not in this partition".formatted(importName, index));
    }
    this.storedState = readState(context.getTransaction(), namespace, index);
    this.state = storedState.toBuilder();
  }

  /** Returns the buckets whose first slot is in the partition. */
  static List<BucketState> listStates(
      HistoryReader reader, SlotRange partitionSlots, ImportNamespace namespace) {
    int slotCount = Slots.COUNT / namespace.getBucketCount();
    return IntStream.range(
            Math.ceilDiv(partitionSlots.getStart(), slotCount),
            Math.ceilDiv(partitionSlots.getEnd(), slotCount))
        .mapToObj(index -> readState(reader, namespace, index))
        .toList();
  }

  ImportContext getContext() {
    return context;
  }

  ImportNamespace getNamespace() {
    return namespace;
  }

  BucketState.Builder getState() {
    return state;
  }

  KeyBuilder startKey() {
    return ImportTables.startBucketKey(namespace, state.getBucket());
  }

  BucketState saveState() {
    BucketState newState = state.build();
    if (!newState.equals(storedState)) {
      context
          .getTransaction()
          .putValue(Table.IMPORT_BUCKETS, startKey().build(), newState.toByteString());
    }
    return newState;
  }

  void acquireOwnership(long importerEpoch) {
    if (importerEpoch > state.getImporterEpoch()) {
      state.setImporterEpoch(importerEpoch).setWriterEpoch(context.getLogIndex());
    }
    requireImporter(importerEpoch);
  }

  void requireImporter(long importerEpoch) {
    if (importerEpoch != state.getImporterEpoch() || importerEpoch == 0) {
      throw createError(
          ErrorCode.STALE_EPOCH,
          "expected importer epoch %d, found %d"
              .formatted(state.getImporterEpoch(), importerEpoch));
    }
    if (state.getPhase() == BUCKET_ABANDONED) {
      throw createError(ErrorCode.CONFLICT, "the import was abandoned");
    }
  }

  /** Guards the commands of the copy, the feed and the cutover. */
  void requireImporterAfterRetraction(long importerEpoch) {
    requireImporter(importerEpoch);
    if (state.getRetracting()) {
      throw createError(
          ErrorCode.CONFLICT, "the rows of the previous generation are not retracted yet");
    }
  }

  void retractRows(RetractRequest request) {
    if (!state.getRetracting()) {
      return;
    }
    for (Retraction retraction : request.getRetractionsList()) {
      StreamKey stream = resolveStream(retraction.getKey());
      long nextPosition = context.getTransaction().getStream(stream).getHead().getNextPosition();
      if (retraction.getPosition() == nextPosition) {
        appendRecord(
            stream,
            Imports.RETRACTION_TYPE,
            retraction.getData(),
            request.getTimeMs(),
            /* requestId= */ "");
      } else if (retraction.getPosition() < 0
          || retraction.getPosition() > nextPosition
          || !context
              .getTransaction()
              .getRecord(stream, retraction.getPosition())
              .getPayload()
              .getData()
              .equals(retraction.getData())) {
        // A delayed command split the rows differently, so the importer must read the stream again.
        throw createError(
            ErrorCode.UNAVAILABLE,
            "stream %s: expected a retraction at position %d, found %d"
                .formatted(stream, nextPosition, retraction.getPosition()));
      }
    }
    if (request.getLast()) {
      deleteGenerationState();
      new FeedApplier(this).clearQuarantine();
      state.setRetracting(false).setRetractionLogIndex(context.getLogIndex());
    }
  }

  void restartStream(RestartStreamRequest request) {
    requirePhase(BUCKET_IMPORTING);
    StreamKey stream = resolveStream(request.getKey());
    if (request.getRetractionsCount() == 0
        || request.getPosition()
            != context.getTransaction().getStream(stream).getHead().getNextPosition()) {
      return;
    }
    for (ByteString data : request.getRetractionsList()) {
      appendRecord(stream, Imports.RETRACTION_TYPE, data, request.getTimeMs(), /* requestId= */ "");
    }
    new RowFingerprints(this).addDeltas(request.getFingerprintDeltas());
    BucketTotals totals = new BucketTotals();
    totals.addDeltas(request.getTotalDeltas());
    totals.storeTotals(this);
  }

  void armAttempt(FenceAttempt attempt) {
    requireAllSlicesLoaded();
    if (state.getPhase() == BUCKET_IMPORTING
        && attempt.getAttempt() == state.getAttempt() + 1
        && state.getSettledAttempt() == state.getAttempt()) {
      state
          .setPhase(BUCKET_ARMED)
          .setAttempt(attempt.getAttempt())
          .setFenceStartTimeMs(attempt.getTimeMs());
      // Notifies the leader's fence watchdog, which does not poll between attempts.
      context.raiseConfigurationIndex();
    }
  }

  void abortAttempt(long attempt) {
    if (state.getPhase() == BUCKET_ARMED && attempt == state.getAttempt()) {
      state.setPhase(BUCKET_IMPORTING);
    }
  }

  void applyFenceMarker(long attempt, long timeMs) {
    if (attempt == 0 && state.getPhase() == BUCKET_IMPORTING) {
      state.setSettledAttempt(state.getAttempt());
      armAttempt(
          FenceAttempt.newBuilder().setAttempt(state.getAttempt() + 1).setTimeMs(timeMs).build());
    } else if (state.getPhase() != BUCKET_ARMED || attempt != state.getAttempt()) {
      return;
    }
    state.setPhase(BUCKET_LIVE);
    context.activateBucket(namespace.getStreamPrefix(), slots);
  }

  void settleAttempt(SettleRequest request) {
    // The phase tells a delayed report of the activation from the reopen after its rollback.
    if (request.getAttempt() == state.getAttempt()
        && request.getPhase() == state.getPhase()
        && state.getPhase() != BUCKET_ARMED
        && state.getSettledAttempt() < state.getAttempt()) {
      state
          .setSettledAttempt(state.getAttempt())
          .setMaxFenceMs(
              Math.max(state.getMaxFenceMs(), request.getTimeMs() - state.getFenceStartTimeMs()));
    }
  }

  void rollBackAttempt(FenceAttempt attempt) {
    if (!Imports.isLive(state.getPhase()) || attempt.getAttempt() != state.getAttempt()) {
      return;
    }
    requireReversible();
    context.fenceBucket(namespace.getStreamPrefix(), slots);
    // The attempt is unsettled again, so a watchdog reopens the fence if the caller does not.
    state
        .setPhase(BUCKET_IMPORTING)
        .setWriterEpoch(context.getLogIndex())
        .setSettledAttempt(state.getAttempt() - 1)
        .setFenceStartTimeMs(attempt.getTimeMs());
  }

  void requireReversible() {
    if (state.getPhase() == BUCKET_COMPLETED) {
      throw createError(ErrorCode.CONFLICT, "the import is completed");
    }
    if (state.getPhase() == BUCKET_LIVE
        && context.hasAppendsSinceActivation(namespace.getStreamPrefix(), slots)) {
      throw createError(
          ErrorCode.CONFLICT,
          "a workflow has appended since the cutover, and the legacy source does not have that step");
    }
  }

  void completeImport() {
    if (state.getPhase() != BUCKET_COMPLETED) {
      requirePhase(BUCKET_LIVE);
      state.setSettledAttempt(state.getAttempt());
      endImport(BUCKET_COMPLETED);
    }
  }

  void abandonImport(int generation) {
    if (generation == state.getGeneration() && state.getPhase() != BUCKET_ABANDONED) {
      requirePhase(BUCKET_IMPORTING);
      endImport(BUCKET_ABANDONED);
    }
  }

  StreamKey resolveStream(FeedRecord change) {
    if (change.hasFailure()) {
      throw new PinlogException(change.getFailure());
    }
    return resolveStream(change.getKey());
  }

  StreamKey resolveStream(String key) {
    String streamId = namespace.getStreamPrefix() + key;
    StreamIds.validateStreamId(streamId);
    StreamKey stream = new StreamKey(streamId);
    if (!Slots.containsSlot(slots, stream.getSlot())) {
      throw createError(
          ErrorCode.INVALID_ARGUMENT,
          "stream %s is in slot %d, outside the bucket".formatted(streamId, stream.getSlot()));
    }
    return stream;
  }

  void appendRecord(StreamKey stream, String type, ByteString data, long timeMs, String requestId) {
    context.appendImportedRecord(
        stream, state.getWriterEpoch(), createRecord(stream, type, data, timeMs, requestId));
  }

  /** Only a stream with records can be parked, so a new one gets a baseline without rows. */
  void parkStream(StreamKey stream, Parking parking) {
    context.parkStream(
        stream,
        parking,
        state.getWriterEpoch(),
        createRecord(
            stream,
            Imports.BASELINE_TYPE,
            EMPTY_BASELINE,
            parking.getTimeMs(),
            /* requestId= */ ""));
  }

  private StreamRecord createRecord(
      StreamKey stream, String type, ByteString data, long timeMs, String requestId) {
    StoredStream head = context.getTransaction().getStream(stream);
    StreamRecord.Builder record =
        StreamRecord.newBuilder()
            .setKind(RecordKind.IMPORTED)
            .setTimeMs(timeMs)
            .setRequestId(requestId)
            .setPayload(
                Payload.newBuilder()
                    .setType(type)
                    .setSchemaVersion(Imports.PAYLOAD_SCHEMA_VERSION)
                    .setData(data));
    if (head.getHead().getNextPosition() == 0) {
      record.setPin(namespace.getPin());
    }
    record.setDigest(Digests.computeDigest(head.getHead().getDigest(), record));
    return record.build();
  }

  void appendChange(FeedRecord change) {
    appendRecord(
        resolveStream(change),
        Imports.CHANGE_TYPE,
        change.getData(),
        change.getTimeMs(),
        change.getRequestId());
    if (Imports.isSnapshotRow(change.getRequestId())) {
      state.setCopiedRowCount(state.getCopiedRowCount() + 1);
    } else {
      state.setAppendedChangeCount(state.getAppendedChangeCount() + 1);
    }
  }

  PinlogException createError(ErrorCode code, String detail) {
    return new PinlogException(
        code,
        "Import %s, bucket %d: %s".formatted(namespace.getImportName(), state.getBucket(), detail));
  }

  private void endImport(BucketPhase finalPhase) {
    deleteGenerationState();
    state.setPhase(finalPhase);
    context.raiseConfigurationIndex();
  }

  private void deleteGenerationState() {
    HistoryTransaction transaction = context.getTransaction();
    for (Table table :
        List.of(
            Table.IMPORT_SLICES,
            Table.IMPORT_STAGED_CHANGES,
            Table.IMPORT_STAGED_PARTS,
            Table.IMPORT_TOTALS)) {
      transaction.scanPrefix(
          table,
          startKey().build(),
          (key, _) -> {
            transaction.deleteValue(table, key);
            return true;
          });
    }
  }

  void requirePhase(BucketPhase expectedPhase) {
    if (state.getPhase() != expectedPhase) {
      throw createError(
          ErrorCode.CONFLICT,
          "expected the phase %s, found %s".formatted(expectedPhase, state.getPhase()));
    }
  }

  private void requireAllSlicesLoaded() {
    if (state.getLoadedSliceCount() != namespace.getChunkCount()) {
      throw createError(
          ErrorCode.CONFLICT,
          "expected %d loaded slices before a cutover, found %d"
              .formatted(namespace.getChunkCount(), state.getLoadedSliceCount()));
    }
  }

  private static BucketState readState(HistoryReader reader, ImportNamespace namespace, int index) {
    BucketState stored =
        reader.getMessage(
            Table.IMPORT_BUCKETS,
            ImportTables.startBucketKey(namespace, index).build(),
            BucketState.parser());
    BucketState state =
        stored != null
            ? stored
            : BucketState.newBuilder()
                .setImportName(namespace.getImportName())
                .setBucket(index)
                .build();
    return state.getGeneration() == namespace.getGeneration()
        ? state
        : startGeneration(state, namespace);
  }

  /**
   * Is applied on read, so declaring a generation fences the old importer in all buckets at once. A
   * live bucket keeps its streams. Attempt numbers continue, because the source's fence keeps them.
   */
  private static BucketState startGeneration(BucketState previous, ImportNamespace namespace) {
    BucketState.Builder state =
        previous.toBuilder()
            .setGeneration(namespace.getGeneration())
            .clearImporterEpoch()
            .clearLastSequence()
            .clearLastPosition()
            .clearLastChecksum()
            .clearMaxXmax();
    if (Imports.isLive(previous.getPhase())) {
      return state.setLoadedSliceCount(namespace.getChunkCount()).build();
    }
    return state
        .setPhase(BUCKET_IMPORTING)
        .setRetracting(true)
        .clearLoadedSliceCount()
        .clearCopiedRowCount()
        .clearAppendedChangeCount()
        .build();
  }
}
