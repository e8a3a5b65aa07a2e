package io.pinlog.audit.checks;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import io.pinlog.audit.record.OrderRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the batches that competing consumers of one group have received and acknowledged. */
final class ConsumerGroupChecker {
  /**
   * The times of a batch's poll. {@code acknowledgementNanos} is the start of its first
   * acknowledgement, if any. Even one that fails can count for some of the batch's partitions.
   */
  private record Batch(
      long startNanos, long endNanos, long acknowledgementNanos, boolean isAcknowledged) {}

  private record RecordKey(String streamId, long position) {}

  private ConsumerGroupChecker() {}

  static void checkRecord(OrderRecord orders, Findings findings) {
    var acknowledgementsByReceipt =
        Multimaps.index(orders.acknowledgements, call -> call.request().required("receipt"));
    ListMultimap<RecordKey, Batch> batchesByRecord = ArrayListMultimap.create();
    ListMultimap<RecordKey, Batch> batchesByFirstRecord = ArrayListMultimap.create();
    for (var poll : orders.groupPolls.stream().filter(Operation::isSuccessful).toList()) {
      var acknowledgements = acknowledgementsByReceipt.get(poll.getResponse().path("receipt"));
      Batch batch =
          new Batch(
              poll.startNanos(),
              poll.endNanos(),
              acknowledgements.stream()
                  .mapToLong(Operation::startNanos)
                  .min()
                  .orElse(Long.MAX_VALUE),
              acknowledgements.stream().anyMatch(Operation::isSuccessful));
      Map<String, Long> lastPositions = new HashMap<>();
      for (JsonNode change : poll.getResponse().required("changes")) {
        RecordKey key =
            new RecordKey(
                change.required("streamId").asText(), change.required("position").asLong());
        Long lastPosition = lastPositions.put(key.streamId(), key.position());
        if (lastPosition == null || lastPosition != key.position() - 1) {
          batchesByFirstRecord.put(key, batch);
        }
        batchesByRecord.put(key, batch);
        List<StreamRecord> history = orders.getHistory(key.streamId());
        findings.expectTrue(
            Check.CONSUMERS_GET_EACH_RECORD,
            key.streamId(),
            key.position() < history.size()
                && Hashes.formatHex(history.get((int) key.position()).getDigest())
                    .equals(change.required("digest").asText()),
            () -> "the history lacks " + change);
      }
    }
    batchesByFirstRecord.forEach(
        (key, batch) -> {
          List<Batch> earlier =
              batchesByRecord.get(new RecordKey(key.streamId(), key.position() - 1));
          findings.expectTrue(
              Check.NEXT_BATCH_WAITS_FOR_THE_ACKNOWLEDGEMENT,
              key.streamId(),
              key.position() == 0
                  || earlier.stream()
                      .anyMatch(other -> other.acknowledgementNanos() < batch.endNanos()),
              () -> "%s starts at %s, whose predecessor was in %s".formatted(batch, key, earlier));
        });
    orders.histories.forEach(
        (streamId, history) -> {
          for (StreamRecord stored : history) {
            RecordKey key = new RecordKey(streamId, stored.getPosition());
            checkDeliveries(key, batchesByRecord.get(key), findings);
          }
        });
  }

  private static void checkDeliveries(RecordKey key, List<Batch> batches, Findings findings) {
    findings.expectTrue(
        Check.CONSUMERS_GET_EACH_RECORD,
        key.streamId(),
        batches.stream().anyMatch(batch -> batch.acknowledgementNanos() != Long.MAX_VALUE),
        () -> "no consumer has acknowledged %s, which was in %s".formatted(key, batches));
    // A later poll that takes the record also makes the acknowledgement fail.
    for (Batch batch : batches.stream().filter(Batch::isAcknowledged).toList()) {
      findings.expectTrue(
          Check.ACKNOWLEDGED_RECORD_IS_NOT_DELIVERED_AGAIN,
          key.streamId(),
          batches.stream()
              .filter(other -> !other.equals(batch))
              .noneMatch(other -> other.isAcknowledged() || other.startNanos() > batch.endNanos()),
          () -> "%s was in %s".formatted(key, batches));
    }
  }
}
