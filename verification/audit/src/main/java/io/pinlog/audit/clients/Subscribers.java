package io.pinlog.audit.clients;

import static io.pinlog.local.cluster.Polling.sleepFor;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Operation;
import io.pinlog.client.Subscription;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** One Java and one HTTP subscription to all of the audit's streams. One thread polls each. */
final class Subscribers {
  private final RecordingClient client;
  private final AuditRecord record;
  private final List<String> streamTypes;
  private final AtomicLong javaRecordCount = new AtomicLong();
  private final AtomicLong httpRecordCount = new AtomicLong();
  private Subscription subscription;
  private String httpQuery;

  Subscribers(RecordingClient client, AuditRecord record, List<String> streamTypes) {
    this.client = client;
    this.record = record;
    this.streamTypes = streamTypes;
    this.subscription = Subscription.open(client.getClient(), streamTypes);
    this.httpQuery = "";
  }

  /** Returns the record count of the subscriber that has received fewer. */
  long getReceivedCount() {
    return Math.min(javaRecordCount.get(), httpRecordCount.get());
  }

  /** Polls for up to a second, and then resumes from the checkpoint as a restarted process does. */
  void pollJava(SplittableRandom random) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + random.nextLong(1_000_000_000);
    try {
      while (System.nanoTime() - deadlineNanos < 0) {
        List<StreamChange> changes = subscription.pollChanges(Duration.ofMillis(100));
        record.deliveries.add(
            new AuditRecord.Delivery(Operation.Route.JAVA, changes, subscription.getWatermarks()));
        javaRecordCount.addAndGet(changes.size());
        sleepFor(Duration.ofMillis(5));
      }
      subscription = Subscription.resume(client.getClient(), subscription.getCheckpoint());
    } catch (PinlogException e) {
      throwUnlessRetryable(e);
    }
  }

  /** Reads one page from a random node. */
  void pollHttp(SplittableRandom random) {
    try {
      JsonNode page =
          client
              .drawHttpExecutor(random)
              .sendRequest("changes?types=" + String.join(",", streamTypes) + httpQuery, null);
      List<StreamChange> changes =
          page.required("changes")
              .valueStream()
              .map(
                  change ->
                      StreamChange.newBuilder()
                          .setStreamId(change.required("streamId").asText())
                          .setRecord(HttpExecutor.decodeRecord(change))
                          .build())
              .toList();
      List<Subscription.Watermark> watermarks =
          page.required("watermarks")
              .valueStream()
              .map(
                  watermark ->
                      new Subscription.Watermark(
                          Slots.createRange(
                              watermark.requiredAt("/slots/start").intValue(),
                              watermark.requiredAt("/slots/end").intValue()),
                          watermark.required("logIndex").longValue()))
              .toList();
      record.deliveries.add(new AuditRecord.Delivery(Operation.Route.HTTP, changes, watermarks));
      httpRecordCount.addAndGet(changes.size());
      httpQuery = "&cursor=" + URLEncoder.encode(page.required("cursor").asText(), UTF_8);
    } catch (PinlogException e) {
      throwUnlessRetryable(e);
    }
  }

  private static void throwUnlessRetryable(PinlogException exception) {
    if (!exception.isRetryable()) {
      throw exception;
    }
  }
}
