package io.pinlog.simulator.imports;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.Failures;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.CheckMappingRequest;
import io.pinlog.api.v1.CheckMappingResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.StoreClient;
import io.pinlog.importer.source.RowSet;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Answers the mapping checks of importers, and remembers which revisions they have covered. */
final class WorkerModel {
  private final ImportSimulation simulation;
  private final int[] foldedRevisions = new int[SourceModel.CLAIM_COUNT];

  WorkerModel(ImportSimulation simulation) {
    this.simulation = simulation;
    Arrays.fill(foldedRevisions, -1);
  }

  /** Reads the streams through {@code executor}. During the faults, some checks fail. */
  CompletableFuture<Response> checkMapping(RequestExecutor executor, CheckMappingRequest request) {
    CompletableFuture<List<ReadStreamResponse>> streams =
        CompletableFuture.completedFuture(List.of());
    for (String streamId : request.getStreamIdsList()) {
      streams =
          streams.thenCombine(
              new StoreClient(executor).readStream(streamId, 0),
              (earlier, stream) -> Stream.concat(earlier.stream(), Stream.of(stream)).toList());
    }
    return streams.thenApply(this::foldStreams);
  }

  /** The planner finds no application, so a resynchronized import has no mapping. */
  void checkActivation(BucketState state) {
    if (!simulation.verificationEnabled || state.getGeneration() > 0) {
      return;
    }
    simulation.coverage.incrementCount(ImportPath.VERIFIED_BUCKET_ACTIVATED);
    for (int claim = 0; claim < SourceModel.CLAIM_COUNT; claim++) {
      int expected = simulation.source.committedRevisions[claim];
      ImportInvariant.FOLDED_BEFORE_CUTOVER.checkCondition(
          ImportSimulation.computeBucket(claim) != state.getBucket()
              || foldedRevisions[claim] == expected,
          "claim %d: expected a fold of revision %d, found %d"
              .formatted(claim, expected, foldedRevisions[claim]));
    }
  }

  private Response foldStreams(List<ReadStreamResponse> streams) {
    CheckMappingResponse.Builder response = CheckMappingResponse.newBuilder();
    if (simulation.isInFaultPhase() && simulation.scheduler.drawBoolean(0.05)) {
      simulation.coverage.incrementCount(ImportPath.MAPPING_FAILED);
      response.setFailure(Failures.createFailure(ErrorCode.LOGIC_FAILED, "The mapping threw"));
    } else {
      streams.forEach(this::recordFold);
    }
    return Response.newBuilder().setCheckMapping(response).build();
  }

  private void recordFold(ReadStreamResponse stream) {
    int claim =
        Integer.parseInt(
            stream.getHead().getStreamId().substring(ImportSimulation.STREAM_PREFIX.length()));
    for (StreamRecord record : stream.getRecordsList()) {
      if (record.getKind() == RecordKind.IMPORTED) {
        for (JsonNode revision :
            RowSet.parseJson(record.getPayload().getData()).findValues("revision")) {
          foldedRevisions[claim] = Math.max(foldedRevisions[claim], revision.asInt());
        }
      }
    }
  }
}
