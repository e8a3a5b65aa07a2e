package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.pinlog.api.Deployments;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.UpcastEvents;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.worker.archive.ArchivedReleases;
import io.pinlog.worker.extension.RecordConverter;
import io.pinlog.worker.extension.RecordConverter.ArchivedReleaseFinder;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.extension.WorkerExtension;
import io.pinlog.worker.retention.RetentionExtension;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Answers history reads and subscriptions that ask for upcasting. It uses the logic version on
 * which new streams start, so that a reader gets the same shapes from streams of every version.
 */
final class UpcastExtension implements WorkerExtension {
  /** Leaves room for the largest record in the same response. */
  private static final int MAX_UPCAST_BYTES = 12 << 20;

  private static final int MAX_CONCURRENT_PAGE_COUNT = 8;

  private final WorkerContext context;
  private final PagePermits pagePermits;

  UpcastExtension(WorkerContext context) {
    this(context, new PagePermits(MAX_CONCURRENT_PAGE_COUNT, System::nanoTime));
  }

  UpcastExtension(WorkerContext context, PagePermits pagePermits) {
    this.context = context;
    this.pagePermits = pagePermits;
  }

  @Override
  public Request.OperationCase getOperationCase() {
    return Request.OperationCase.UPCAST_QUERY;
  }

  @Override
  public Response handleRequest(Request request) {
    try (PagePermits.Permit permit = pagePermits.acquirePermit()) {
      StoreQuery query = request.getUpcastQuery();
      return readPage(
          request,
          query.hasReadStream()
              ? query.getReadStream().getMaxRecordCount()
              : query.getReadChanges().getMaxRecordCount(),
          permit);
    }
  }

  @Override
  public void close() {}

  private Response readPage(Request request, int maxRecordCount, PagePermits.Permit permit) {
    Request storeRequest = createStoreRequest(request, maxRecordCount);
    ReadStreamRequest streamRead = storeRequest.getStoreQuery().getReadStream();
    StoreResponse page =
        streamRead.getArchived()
            ? StoreResponse.newBuilder()
                .setReadStream(await(new StoreClient(context.getExecutor()).readStream(streamRead)))
                .build()
            : await(context.getExecutor().execute(storeRequest)).getStore();
    List<StreamChange> changes = new ArrayList<>(page.getReadChanges().getChangesList());
    for (StreamRecord record : page.getReadStream().getRecordsList()) {
      changes.add(
          StreamChange.newBuilder()
              .setStreamId(page.getReadStream().getHead().getStreamId())
              .setRecord(record)
              .build());
    }
    List<UpcastEvents> results = upcastChanges(changes, createReleaseFinder(streamRead), permit);
    if (results.size() < changes.size()) {
      // Only the store can create the cursor of a shorter page.
      return readPage(request, results.size(), permit);
    }
    StoreResponse.Builder response = page.toBuilder();
    for (int index = 0; index < results.size(); index++) {
      if (page.hasReadStream()) {
        response.getReadStreamBuilder().addUpcast(results.get(index));
      } else {
        response.getReadChangesBuilder().getChangesBuilder(index).setUpcast(results.get(index));
      }
    }
    return Response.newBuilder().setStore(response).build();
  }

  private static Request createStoreRequest(Request request, int maxRecordCount) {
    StoreQuery.Builder query = request.getUpcastQuery().toBuilder();
    switch (query.getOperationCase()) {
      case READ_STREAM ->
          query
              .getReadStreamBuilder()
              .clearWaitMs()
              .clearUpcast()
              .clearSerialized()
              .setMaxRecordCount(maxRecordCount);
      case READ_CHANGES ->
          query
              .getReadChangesBuilder()
              .clearUpcast()
              .clearSerialized()
              .setMaxRecordCount(maxRecordCount);
      default ->
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT,
              "Expected read_stream or read_changes in upcast_query, found "
                  + query.getOperationCase());
    }
    return request.toBuilder().setStoreQuery(query).build();
  }

  /** The cluster may have retired the releases of an archived stream. */
  private ArchivedReleaseFinder createReleaseFinder(ReadStreamRequest read) {
    if (!read.getArchived()) {
      return (_, _) -> Optional.empty();
    }
    Supplier<ArchivedReleases> releases =
        Suppliers.memoize(
            () ->
                RetentionExtension.readArchivedReleases(context.getExecutor(), read.getStreamId()));
    return (_, position) -> releases.get().findRelease(context.getReleaseCache(), position);
  }

  /** Returns the results of the longest prefix that fits in a response. */
  private List<UpcastEvents> upcastChanges(
      List<StreamChange> changes,
      ArchivedReleaseFinder archivedReleases,
      PagePermits.Permit permit) {
    Map<String, Function<StreamChange, List<Payload>>> upcastersByType = new HashMap<>();
    List<UpcastEvents> results = new ArrayList<>();
    long byteCount = 0;
    for (StreamChange change : changes) {
      try {
        List<Payload> events =
            permit.runConversion(() -> upcastChange(change, archivedReleases, upcastersByType));
        UpcastEvents result = UpcastEvents.newBuilder().addAllEvents(events).build();
        byteCount += result.getSerializedSize();
        if (byteCount > MAX_UPCAST_BYTES && results.isEmpty()) {
          throw new PinlogException(
              ErrorCode.LIMIT_EXCEEDED,
              "expected at most %d bytes of upcast events, found %d"
                  .formatted(MAX_UPCAST_BYTES, byteCount));
        } else if (byteCount > MAX_UPCAST_BYTES) {
          break;
        }
        results.add(result);
      } catch (PinlogException e) {
        throw RecordConverter.addLocation(change, e);
      }
    }
    return results;
  }

  private List<Payload> upcastChange(
      StreamChange change,
      ArchivedReleaseFinder archivedReleases,
      Map<String, Function<StreamChange, List<Payload>>> upcastersByType) {
    StreamRecord record = change.getRecord();
    if (!Inputs.hasEvent(record)) {
      return List.of();
    } else if (record.getKind() == RecordKind.EVENT) {
      return List.of(record.getPayload());
    }
    return upcastersByType
        .computeIfAbsent(
            StreamIds.getType(change.getStreamId()), type -> createUpcaster(type, archivedReleases))
        .apply(change);
  }

  private Function<StreamChange, List<Payload>> createUpcaster(
      String streamType, ArchivedReleaseFinder archivedReleases) {
    Deployment deployment =
        RecordConverter.findDeployment(context, streamType)
            .orElseThrow(
                () ->
                    new PinlogException(
                        ErrorCode.UNAVAILABLE,
                        "the worker has not acquired stream type " + streamType + " yet"));
    StreamTypeDeployment type = requireNonNull(Deployments.findStreamType(deployment, streamType));
    // A rollback can leave a type without a version for new streams.
    VersionAssignment assignment =
        Objects.requireNonNullElseGet(
            Deployments.findAssignment(type, type.getStartVersion()),
            () -> Deployments.listAssignments(type).getLast());
    WorkflowDefinition target =
        context
            .getRelease(assignment.getRelease())
            .getWorkflow(streamType, assignment.getLogicVersion())
            .getLenientVariant(EngineVersions.getVersion(assignment));
    RecordConverter converter =
        new RecordConverter(context, deployment, streamType, archivedReleases);
    return change -> converter.upcastInputs(change, target);
  }
}
