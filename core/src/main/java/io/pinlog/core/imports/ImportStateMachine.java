package io.pinlog.core.imports;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportQuery;
import io.pinlog.api.v1.ImportResponse;
import io.pinlog.api.v1.ReadQuarantineRequest;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import java.util.List;

/** Dispatches a partition's import commands and queries. It keeps no state in memory. */
public final class ImportStateMachine implements ImportHandler {
  @Override
  public Response applyCommand(ImportContext context, ImportCommand command) {
    if (command.hasReportProbe()) {
      SourceProbes.storeProbe(context, command.getReportProbe());
      return Response.newBuilder().setImportResponse(ImportResponse.getDefaultInstance()).build();
    }
    if (command.hasAcquire()) {
      Namespaces.declareNamespace(context, command.getAcquire().getNamespace());
    }
    Bucket bucket = new Bucket(context, command.getImportName(), command.getBucket());
    ImportResponse.Builder response = ImportResponse.newBuilder();
    switch (command.getOperationCase()) {
      case ACQUIRE -> bucket.acquireOwnership(command.getImporterEpoch());
      case APPEND_FEED -> {
        bucket.requireImporterAfterRetraction(command.getImporterEpoch());
        new FeedApplier(bucket).applyBatch(command.getAppendFeed());
      }
      case OPEN_SLICE -> {
        bucket.requireImporterAfterRetraction(command.getImporterEpoch());
        response.setSlice(new Slice(bucket, command.getOpenSlice().getChunk()).startStaging());
      }
      case LOAD_SLICE -> {
        bucket.requireImporterAfterRetraction(command.getImporterEpoch());
        new Slice(bucket, command.getLoadSlice().getChunk())
            .loadPart(command.getLoadSlice())
            .ifPresent(response::setSlice);
      }
      case ARM -> {
        bucket.requireImporterAfterRetraction(command.getImporterEpoch());
        if (context.getFeatureLevel() >= FeatureLevels.FOURTH_LEVEL
            && !command.getArm().getAwaitsStandbys()) {
          throw bucket.createError(
              ErrorCode.CONFLICT,
              "an importer of release 0.3.0 does not await the source's standbys; run pinlog import start with the cluster's release");
        }
        bucket.armAttempt(command.getArm());
      }
      case COMPLETE -> {
        bucket.requireImporter(command.getImporterEpoch());
        bucket.completeImport();
      }
      case RETRACT -> {
        bucket.requireImporter(command.getImporterEpoch());
        bucket.retractRows(command.getRetract());
      }
      case RESTART_STREAM -> {
        if (context.getFeatureLevel() < FeatureLevels.FIFTH_LEVEL) {
          throw createUnknownOperationError(command.getImportName());
        }
        bucket.requireImporterAfterRetraction(command.getImporterEpoch());
        bucket.restartStream(command.getRestartStream());
      }
      case DELETE_FINGERPRINTS ->
          new RowFingerprints(bucket)
              .deletePage(command.getDeleteFingerprints())
              .ifPresent(response::setNextCursor);
      case ABORT -> bucket.abortAttempt(command.getAbort().getAttempt());
      case SETTLE -> bucket.settleAttempt(command.getSettle());
      case ROLLBACK -> bucket.rollBackAttempt(command.getRollback());
      case CHECK_ROLLBACK -> bucket.requireReversible();
      case ABANDON_GENERATION -> bucket.abandonImport(command.getAbandonGeneration());
      case REPORT_PROBE, OPERATION_NOT_SET ->
          throw createUnknownOperationError(command.getImportName());
    }
    return Response.newBuilder().setImportResponse(response.addBuckets(bucket.saveState())).build();
  }

  @Override
  public Response executeQuery(HistoryView view, SlotRange partitionSlots, ImportQuery query) {
    ImportResponse.Builder response = ImportResponse.newBuilder();
    switch (query.getOperationCase()) {
      case LIST_NAMESPACES -> {
        for (ImportNamespace namespace : Namespaces.listNamespaces(view)) {
          List<BucketState> buckets = Bucket.listStates(view, partitionSlots, namespace);
          buckets.stream().filter(Imports::hasUnresolvedAttempt).forEach(response::addBuckets);
          response.addAllProbes(SourceProbes.listProbes(view, partitionSlots, namespace));
          response.addNamespaces(
              namespace.toBuilder()
                  .setCompleted(
                      buckets.stream()
                          .allMatch(bucket -> bucket.getPhase() == BucketPhase.BUCKET_COMPLETED))
                  .setAbandoned(isAbandoned(buckets)));
        }
      }
      case LIST_BUCKETS -> {
        ImportNamespace namespace = Namespaces.findNamespace(view, query.getImportName());
        if (namespace != null) {
          response.addAllBuckets(Bucket.listStates(view, partitionSlots, namespace));
        }
      }
      case READ_QUARANTINE -> {
        ReadQuarantineRequest request = query.getReadQuarantine();
        FeedRecord change =
            FeedApplier.findQuarantinedChange(
                view,
                Namespaces.getNamespace(view, query.getImportName()),
                request.getBucket(),
                request.getIndex());
        if (change != null) {
          response.setQuarantinedChange(change);
        }
      }
      case SUM_TOTALS ->
          response.setTotals(
              BucketTotals.sumTotals(
                  view, partitionSlots, Namespaces.getNamespace(view, query.getImportName())));
      case FIND_DELETED_STREAMS ->
          query.getFindDeletedStreams().getStreamIdsList().stream()
              .filter(streamId -> view.getTombstone(new StreamKey(streamId)) != null)
              .forEach(response::addDeletedStreamIds);
      case CHECK_NAMESPACE ->
          Namespaces.checkDeclaration(view, partitionSlots, query.getCheckNamespace());
      case OPERATION_NOT_SET -> throw createUnknownOperationError(query.getImportName());
    }
    return Response.newBuilder().setImportResponse(response).build();
  }

  /** Only a completed bucket may be divided. An abandoned one can still be resynchronized. */
  @Override
  public boolean canSplit(HistoryView view, SlotRange childSlots) {
    SlotRange parentSlots =
        Slots.createRange(
            childSlots.getStart() - Slots.countSlots(childSlots), childSlots.getEnd());
    return Namespaces.listNamespaces(view).stream()
        .filter(namespace -> namespace.getBucketCount() < Imports.computeMinBucketCount(childSlots))
        .flatMap(namespace -> Bucket.listStates(view, parentSlots, namespace).stream())
        .allMatch(bucket -> bucket.getPhase() == BucketPhase.BUCKET_COMPLETED);
  }

  /** A restore completes the live buckets of the import that it abandons. */
  private static boolean isAbandoned(List<BucketState> buckets) {
    return buckets.stream()
        .map(BucketState::getPhase)
        .filter(phase -> phase != BucketPhase.BUCKET_COMPLETED)
        .distinct()
        .toList()
        .equals(List.of(BucketPhase.BUCKET_ABANDONED));
  }

  private static PinlogException createUnknownOperationError(String importName) {
    return new PinlogException(
        ErrorCode.INVALID_ARGUMENT,
        "Import %.200s: expected a known operation, found none".formatted(importName));
  }
}
