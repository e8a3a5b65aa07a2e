package io.pinlog.audit.checks;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Json;
import io.pinlog.audit.record.Operation;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares the content of reads, queries and snapshots with the final histories. */
final class ReadChecker {
  private ReadChecker() {}

  static void checkRecord(AuditRecord record, AccountModel model, Findings findings) {
    record.reads.stream()
        .filter(Operation::isSuccessful)
        .forEach(read -> checkRead(read, record, findings));
    record.queries.stream()
        .filter(Operation::isSuccessful)
        .forEach(query -> checkQuery(query, record, model, findings));
    Set<Snapshot> writtenSnapshots =
        record.snapshotWrites.stream().map(Operation::request).collect(Collectors.toSet());
    record.snapshotReads.stream()
        .filter(
            read ->
                read.isSuccessful() && !read.getResponse().equals(Snapshot.getDefaultInstance()))
        .forEach(read -> checkSnapshot(read, writtenSnapshots, record, findings));
  }

  /** Returns {@code stored} without the fields that the audit does not decode on {@code route}. */
  static StreamRecord selectFields(StreamRecord stored, Operation.Route route) {
    return route == Operation.Route.HTTP
        ? stored.toBuilder()
            .clearKind()
            .clearDecisions()
            .clearPin()
            .clearReset()
            .clearTaskId()
            .clearGeneration()
            .setPayload(stored.getPayload())
            .build()
        : stored;
  }

  private static void checkRead(
      Operation<ReadStreamRequest, ReadStreamResponse> read,
      AuditRecord record,
      Findings findings) {
    long position = read.request().getFromPosition();
    for (StreamRecord received : read.getResponse().getRecordsList()) {
      findings.expectEqual(
          Check.READ_RECORD_NEVER_CHANGES,
          read.streamId(),
          read.route(),
          Optional.of(received),
          record
              .findRecord(read.streamId(), position++)
              .map(stored -> selectFields(stored, read.route())));
    }
  }

  private static void checkQuery(
      Operation<String, GetWorkflowResponse> query,
      AuditRecord record,
      AccountModel model,
      Findings findings) {
    StreamHead head = query.getResponse().getHead();
    long position = head.getNextPosition() - 1;
    JsonNode state = Json.parse(query.getResponse().getState());
    if (head.hasParking() && !state.isObject()) {
      return;
    }
    Optional<AccountModel.Step> step = model.findStep(query.streamId(), position);
    findings.expectTrue(
        Check.QUERY_MATCHES_THE_HISTORY,
        query.streamId(),
        step.isPresent()
            && step.get().checksum() == state.path("checksum").asLong(-1)
            && step.get().logicVersion() == head.getPin().getLogicVersion()
            && hasDigest(record, query.streamId(), position, head.getDigest()),
        () -> "expected " + step + ", found " + query);
    String foldedBy = state.path("foldedBy").asText();
    if (!foldedBy.isEmpty()) {
      findings.expectEqual(
          Check.STATE_COMES_FROM_ONE_RELEASE,
          query.streamId(),
          query,
          state.path("viewedBy").asText(),
          foldedBy);
    }
  }

  private static void checkSnapshot(
      Operation<LoadStreamRequest, Snapshot> read,
      Set<Snapshot> writtenSnapshots,
      AuditRecord record,
      Findings findings) {
    Snapshot snapshot = read.getResponse();
    boolean isWorkflow = AccountModel.isWorkflow(record.getHistory(read.streamId()));
    findings.expectTrue(
        isWorkflow
            ? Check.WORKER_SNAPSHOT_MATCHES_RELEASE_AND_DIGEST
            : Check.CLIENT_SNAPSHOT_MATCHES_RELEASE_AND_DIGEST,
        read.streamId(),
        snapshot.getRelease().equals(read.request().getRelease())
            && hasDigest(record, read.streamId(), snapshot.getPosition(), snapshot.getDigest())
            && (isWorkflow || writtenSnapshots.contains(snapshot)),
        () -> read);
  }

  private static boolean hasDigest(
      AuditRecord record, String streamId, long position, ByteString digest) {
    return record
        .findRecord(streamId, position)
        .filter(stored -> stored.getDigest().equals(digest))
        .isPresent();
  }
}
