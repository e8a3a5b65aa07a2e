package io.pinlog.benchmarks.throughput;

import static io.pinlog.client.Futures.await;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.load.DigestChecker;
import io.pinlog.local.load.Violations;
import io.pinlog.local.load.Workload;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Models one workflow of {@link MixRelease}, to check its tasks and the state in each query. */
final class MixChecker implements Workload.StreamChecker {
  /** An item with its quotes and its separator. */
  private static final int ITEM_JSON_BYTES = MixWorkload.ITEM_LENGTH + 3;

  record QueryResult(long recordCount, long stateChecksum) {
    static QueryResult fromResponse(GetWorkflowResponse response) {
      CRC32C checksum = new CRC32C();
      checksum.update(response.getState().toByteArray());
      return new QueryResult(response.getHead().getNextPosition(), checksum.getValue());
    }
  }

  private final MixWorkload workload;
  private final WorkflowClient workflows;
  private final String streamId;
  private final boolean shortLived;
  private final Violations violations;
  private final DigestChecker digests;
  private final Queue<QueryResult> uncheckedQueries =
      new PriorityQueue<>(Comparator.comparingLong(QueryResult::recordCount));

  /** The kind of the record that finishes each pending task, by that record's payload. */
  private final Map<String, RecordKind> pendingTasks = new HashMap<>();

  private byte[] itemsJson = new byte[0];
  private long signalCount;
  private long total;

  MixChecker(
      MixWorkload workload,
      WorkflowClient workflows,
      String streamId,
      Collection<QueryResult> queryResults,
      Violations violations) {
    this.workload = workload;
    this.workflows = workflows;
    this.streamId = streamId;
    this.shortLived = streamId.contains("-short-");
    this.violations = violations;
    this.digests = new DigestChecker(streamId, violations);
    uncheckedQueries.addAll(queryResults);
  }

  @Override
  public void checkRecord(StreamRecord record, long requestNumber) {
    digests.checkDigest(record);
    replaceItem(workload.createItem(requestNumber));
    long amount = workload.getAmount(requestNumber);
    if (!shortLived && amount % 20 < 2) {
      pendingTasks.put(
          "{\"taskNumber\":" + signalCount + "}",
          amount % 20 == 0 ? RecordKind.TIMER_FIRED : RecordKind.EFFECT_FINISHED);
    }
    total += amount;
    signalCount++;
    checkQueries(record.getPosition() + 1);
  }

  @Override
  public boolean acceptTaskRecord(StreamRecord record) {
    digests.checkDigest(record);
    boolean pending =
        pendingTasks.remove(record.getPayload().getData().toStringUtf8(), record.getKind());
    checkQueries(record.getPosition() + 1);
    return pending;
  }

  @Override
  public void checkEnd(long recordCount) {
    if (recordCount > 0) {
      GetWorkflowResponse response = await(workflows.getWorkflow(streamId));
      StreamStatus status = response.getHead().getStatus();
      if ((status == StreamStatus.STREAM_COMPLETED)
          != (shortLived && signalCount == MixWorkload.SHORT_LIVED_SIGNAL_COUNT)) {
        reportWrongState("the status is %s after %d signals".formatted(status, signalCount));
      }
      uncheckedQueries.add(QueryResult.fromResponse(response));
      checkQueries(recordCount);
    }
    if (!uncheckedQueries.isEmpty()) {
      reportWrongState(
          "a query returned %d records, but %d are stored"
              .formatted(uncheckedQueries.element().recordCount(), recordCount));
    }
  }

  private void replaceItem(String item) {
    int itemCount = Integer.parseInt(streamId.substring(streamId.lastIndexOf('-') + 1));
    if (signalCount == 0) {
      itemsJson =
          IntStream.range(0, itemCount)
              .mapToObj(index -> "\"" + (1000 + index) + item.substring(4) + "\"")
              .collect(Collectors.joining(","))
              .getBytes(US_ASCII);
    }
    int offset = (int) (signalCount % itemCount) * ITEM_JSON_BYTES + 1;
    System.arraycopy(item.getBytes(US_ASCII), 0, itemsJson, offset, item.length());
  }

  private void checkQueries(long recordCount) {
    while (!uncheckedQueries.isEmpty() && uncheckedQueries.element().recordCount() == recordCount) {
      if (uncheckedQueries.remove().stateChecksum() != computeStateChecksum()) {
        reportWrongState("a query's state does not follow from its " + recordCount + " records");
      }
    }
  }

  private long computeStateChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update("{\"items\":[".getBytes(US_ASCII));
    checksum.update(itemsJson);
    checksum.update(
        "],\"signalCount\":%d,\"taskCount\":%d,\"total\":%d}"
            .formatted(signalCount, pendingTasks.size(), total)
            .getBytes(US_ASCII));
    return checksum.getValue();
  }

  private void reportWrongState(String problem) {
    violations.addViolation(Violations.Kind.WRONG_STATE, "Stream " + streamId + ": " + problem);
  }
}
