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
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Models one workflow of {@link MixRelease}, to check its tasks and the state in each query. An
 * audit holds the checkers of all workflows at once, so one's size follows its signal count, not
 * the size of its state.
 */
final class MixChecker implements Workload.StreamChecker {
  /** An item with its quotes and its separator. */
  private static final int ITEM_JSON_BYTES = MixWorkload.ITEM_LENGTH + 3;

  /**
   * The first signal derives each item from its own, and starts it with a number of this length.
   */
  private static final int ITEM_NUMBER_LENGTH = 4;

  private static final int FIRST_ITEM_NUMBER = 1000;
  private static final int[] NO_REQUESTS = new int[0];

  private final MixWorkload workload;
  private final WorkflowClient workflows;
  private final String streamId;
  private final boolean shortLived;
  private final int itemCount;
  private final Violations violations;
  private final DigestChecker digests;
  private final long[] queryResults;
  private int checkedQueryCount;

  /** The kind of the record that finishes each pending task, by that record's payload. */
  private @Nullable Map<String, RecordKind> pendingTasks;

  /** The request of each signal, until there are as many signals as items. */
  private int[] requestNumbers = NO_REQUESTS;

  /** The items, from then on. */
  private byte @Nullable [] itemsJson;

  private int signalCount;
  private long total;

  /** {@code queryResults} are from {@link QueryLog#getSortedResults}. */
  MixChecker(
      MixWorkload workload,
      WorkflowClient workflows,
      String streamId,
      long[] queryResults,
      Violations violations) {
    this.workload = workload;
    this.workflows = workflows;
    this.streamId = streamId;
    this.shortLived = streamId.contains("-short-");
    this.itemCount = Integer.parseInt(streamId.substring(streamId.lastIndexOf('-') + 1));
    this.violations = violations;
    this.digests = new DigestChecker(streamId, violations);
    this.queryResults = queryResults;
  }

  @Override
  public void checkRecord(StreamRecord record, long requestNumber) {
    digests.checkDigest(record);
    replaceItem(Math.toIntExact(requestNumber));
    long amount = workload.getAmount(requestNumber);
    if (!shortLived && amount % 20 < 2) {
      if (pendingTasks == null) {
        pendingTasks = new HashMap<>();
      }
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
        pendingTasks != null
            && pendingTasks.remove(record.getPayload().getData().toStringUtf8(), record.getKind());
    if (countPendingTasks() == 0) {
      pendingTasks = null;
    }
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
      long result = QueryLog.encodeResult(response);
      if (QueryLog.getRecordCount(result) == recordCount) {
        checkState(result, computeStateChecksum());
      } else {
        reportWrongRecordCount(result, recordCount);
      }
    }
    if (checkedQueryCount < queryResults.length) {
      reportWrongRecordCount(queryResults[checkedQueryCount], recordCount);
    }
  }

  private int countPendingTasks() {
    return pendingTasks == null ? 0 : pendingTasks.size();
  }

  private void replaceItem(int requestNumber) {
    if (itemsJson == null && signalCount == itemCount) {
      itemsJson = createItemsJson();
      requestNumbers = NO_REQUESTS;
    }
    if (itemsJson != null) {
      writeItem(itemsJson, signalCount % itemCount, workload.createItem(requestNumber));
      return;
    }
    if (signalCount == requestNumbers.length) {
      requestNumbers = Arrays.copyOf(requestNumbers, 2 * signalCount + 2);
    }
    requestNumbers[signalCount] = requestNumber;
  }

  /** Returns the items that follow from {@link #requestNumbers}. */
  private byte[] createItemsJson() {
    if (signalCount == 0) {
      return new byte[0];
    }
    byte[] json = new byte[itemCount * ITEM_JSON_BYTES - 1];
    for (int index = 0; index < signalCount; index++) {
      writeItem(json, index, workload.createItem(requestNumbers[index]));
    }
    byte[] derivedItem = workload.createItem(requestNumbers[0]);
    for (int index = signalCount; index < itemCount; index++) {
      int number = FIRST_ITEM_NUMBER + index;
      for (int digitIndex = ITEM_NUMBER_LENGTH - 1; digitIndex >= 0; digitIndex--) {
        derivedItem[digitIndex] = (byte) ('0' + number % 10);
        number /= 10;
      }
      writeItem(json, index, derivedItem);
    }
    return json;
  }

  private static void writeItem(byte[] json, int index, byte[] item) {
    int offset = index * ITEM_JSON_BYTES;
    if (index > 0) {
      json[offset - 1] = ',';
    }
    json[offset] = '"';
    System.arraycopy(item, 0, json, offset + 1, item.length);
    json[offset + 1 + item.length] = '"';
  }

  private void checkQueries(long recordCount) {
    if (hasQueryResult(recordCount)) {
      long expectedChecksum = computeStateChecksum();
      while (hasQueryResult(recordCount)) {
        checkState(queryResults[checkedQueryCount++], expectedChecksum);
      }
    }
  }

  private boolean hasQueryResult(long recordCount) {
    return checkedQueryCount < queryResults.length
        && QueryLog.getRecordCount(queryResults[checkedQueryCount]) == recordCount;
  }

  private void checkState(long result, long expectedChecksum) {
    if (QueryLog.getStateChecksum(result) != expectedChecksum) {
      reportWrongState(
          "a query's state does not follow from its "
              + QueryLog.getRecordCount(result)
              + " records");
    }
  }

  private long computeStateChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update("{\"items\":[".getBytes(US_ASCII));
    checksum.update(itemsJson != null ? itemsJson : createItemsJson());
    checksum.update(
        ("],\"signalCount\":"
                + signalCount
                + ",\"taskCount\":"
                + countPendingTasks()
                + ",\"total\":"
                + total
                + "}")
            .getBytes(US_ASCII));
    return checksum.getValue();
  }

  private void reportWrongRecordCount(long result, long recordCount) {
    reportWrongState(
        "a query returned %d records, but %d are stored"
            .formatted(QueryLog.getRecordCount(result), recordCount));
  }

  private void reportWrongState(String problem) {
    violations.addViolation(Violations.Kind.WRONG_STATE, "Stream " + streamId + ": " + problem);
  }
}
