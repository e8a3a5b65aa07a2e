package io.pinlog.local.load;

import static io.pinlog.client.Futures.await;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.load.Violations.Kind;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;

/** Sends {@code Add} signals of about 512 bytes to workflows of the counter example. */
public final class CounterWorkload implements Workload {
  /** The JSON around the note. */
  private static final int ENVELOPE_BYTES = 24;

  private final WorkflowClient workflows;
  private final int streamCount;
  private final long seed;
  private final String streamIdPrefix;
  private int payloadBytes = 512;

  /** The streams, {@code counter/KEY_PREFIX-INDEX}, must not exist yet. */
  public CounterWorkload(RequestExecutor executor, String keyPrefix, int streamCount, long seed) {
    this(executor, "counter", keyPrefix, streamCount, seed);
  }

  /** Uses another stream type that has the counter's signal and state. */
  public CounterWorkload(
      RequestExecutor executor, String streamType, String keyPrefix, int streamCount, long seed) {
    this.workflows = new WorkflowClient(executor);
    this.streamCount = streamCount;
    this.seed = seed;
    this.streamIdPrefix = streamType + "/" + keyPrefix + "-";
  }

  /** Must precede the first write. */
  public void setPayloadBytes(int payloadBytes) {
    this.payloadBytes = payloadBytes;
  }

  @Override
  public int getStreamCount() {
    return streamCount;
  }

  @Override
  public String getStreamId(int streamIndex) {
    return streamIdPrefix + streamIndex;
  }

  @Override
  public Payload createPayload(long requestNumber) {
    byte[] note =
        RandomBytes.createBytes(
            seed + requestNumber, Math.max(0, payloadBytes - ENVELOPE_BYTES) / 4 * 3);
    String json =
        "{\"amount\":"
            + getAmount(requestNumber)
            + ",\"note\":\""
            + Base64.getUrlEncoder().encodeToString(note)
            + "\"}";
    return Payload.newBuilder()
        .setType("Add")
        .setSchemaVersion(1)
        .setData(UnsafeByteOperations.unsafeWrap(json.getBytes(US_ASCII)))
        .build();
  }

  @Override
  public CompletableFuture<Acknowledgement> sendWrite(
      int streamIndex, String requestId, Payload payload) {
    return workflows
        .sendSignal(getStreamId(streamIndex), requestId, payload)
        .thenApply(
            response ->
                new Acknowledgement(
                    response.getPosition(), response.getEpoch(), response.getDigest()));
  }

  @Override
  public StreamChecker createChecker(String streamId, Violations violations) {
    return new StreamChecker() {
      private final DigestChecker digests = new DigestChecker(streamId, violations);
      private long total;

      @Override
      public void checkRecord(StreamRecord record, long requestNumber) {
        digests.checkDigest(record);
        total += getAmount(requestNumber);
      }

      @Override
      public void checkEnd(long recordCount) {
        if (recordCount == 0) {
          return;
        }
        String expected = "{\"total\":" + total + "}";
        String found = await(workflows.getWorkflow(streamId)).getState().toStringUtf8();
        if (!found.equals(expected)) {
          violations.addViolation(
              Kind.WRONG_STATE,
              "Stream %s: expected state %s, found %s".formatted(streamId, expected, found));
        }
      }
    };
  }

  private static long getAmount(long requestNumber) {
    return 100 + requestNumber % 900;
  }
}
