package io.pinlog.audit.checks;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Json;
import io.pinlog.audit.record.Operation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks projections and subscriptions, which both follow the histories behind a watermark. */
final class FeedChecker {
  private FeedChecker() {}

  static void checkRecord(AuditRecord record, AccountModel model, Findings findings) {
    record.projectionReads.stream()
        .filter(Operation::isSuccessful)
        .forEach(read -> checkRow(read, record, model, findings));
    record.deliveries.stream()
        .collect(Collectors.groupingBy(AuditRecord.Delivery::route))
        .forEach((route, deliveries) -> checkSubscriber(route, deliveries, record, findings));
  }

  private static void checkRow(
      Operation<String, AuditRecord.ProjectionRead> read,
      AuditRecord record,
      AccountModel model,
      Findings findings) {
    JsonNode row = Json.parse(read.getResponse().row());
    long lastPosition = row.path("lastPosition").asLong(-1);
    List<StreamRecord> history = record.getHistory(read.streamId());
    List<AccountModel.Step> steps = model.getSteps(read.streamId());
    long count = 0;
    long checksumSum = 0;
    long requiredPosition = -1;
    for (int position = 0; position < steps.size(); position++) {
      for (long checksum : steps.get(position).emittedChecksums()) {
        if (position <= lastPosition) {
          count++;
          checksumSum += checksum;
        }
        if (history.get(position).getLogIndex() <= read.getResponse().watermark()) {
          requiredPosition = position;
        }
      }
    }
    findings.expectEqual(
        Check.ROW_APPLIES_EACH_RECORD_ONCE,
        read.streamId(),
        read,
        List.of(count, checksumSum),
        List.of(row.path("count").asLong(), row.path("checksumSum").asLong()));
    if (requiredPosition >= 0) {
      findings.expectEqual(
          Check.ROW_COVERS_THE_WATERMARK,
          read.streamId(),
          read,
          requiredPosition,
          Math.min(requiredPosition, lastPosition));
    }
  }

  private static void checkSubscriber(
      Operation.Route route,
      List<AuditRecord.Delivery> deliveries,
      AuditRecord record,
      Findings findings) {
    Multiset<String> receivedCounts = HashMultiset.create();
    Map<SlotRange, Long> watermarks = new HashMap<>();
    for (AuditRecord.Delivery delivery : deliveries) {
      for (StreamChange change : delivery.changes()) {
        String streamId = change.getStreamId();
        findings.expectEqual(
            Check.SUBSCRIBER_RECEIVES_EACH_HISTORY,
            streamId,
            route,
            record
                .findRecord(streamId, receivedCounts.add(streamId, 1))
                .map(stored -> ReadChecker.selectFields(stored, route)),
            Optional.of(change.getRecord()));
        int slot = Slots.computeSlot(streamId);
        watermarks.forEach(
            (slots, watermark) -> {
              if (Slots.containsSlot(slots, slot)) {
                findings.expectTrue(
                    Check.NO_RECORD_FOLLOWS_ITS_WATERMARK,
                    streamId,
                    change.getRecord().getLogIndex() > watermark,
                    () -> "%s delivered %s after watermark %d".formatted(route, change, watermark));
              }
            });
      }
      delivery
          .watermarks()
          .forEach(
              watermark -> watermarks.merge(watermark.slots(), watermark.logIndex(), Math::max));
    }
    record.histories.forEach(
        (streamId, history) ->
            findings.expectEqual(
                Check.SUBSCRIBER_RECEIVES_EACH_HISTORY,
                streamId,
                "the record count of subscriber " + route,
                history.size(),
                receivedCounts.count(streamId)));
  }
}
