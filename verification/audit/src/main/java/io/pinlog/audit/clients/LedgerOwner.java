package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.HandoffResponse;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import io.pinlog.audit.record.Probe;
import io.pinlog.client.StoreClient;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One of several owners that compete for a stream without a workflow. Not thread-safe. */
final class LedgerOwner {
  private final RecordingClient client;
  private final AuditRecord record;
  private final StreamReader reader;
  private final String streamId;
  private final String owner;
  private final ByteString release;
  private @Nullable HandoffRequest lastHandoff;
  private @Nullable AppendRequest lastAppend;
  private long epoch;
  private long nextPosition;
  private boolean isFenced = true;

  LedgerOwner(RecordingClient client, AuditRecord record, String streamId, String owner) {
    this.client = client;
    this.record = record;
    this.reader = new StreamReader(client, record);
    this.streamId = streamId;
    this.owner = owner;
    this.release = Hashes.computeSha256(owner.getBytes(UTF_8));
  }

  /** A fenced owner keeps appending under its old epoch for a while. */
  void runAction(SplittableRandom random) {
    if (epoch == 0 || (isFenced && random.nextInt(10) == 0)) {
      acquireStream();
      return;
    }
    switch (random.nextInt(12)) {
      case 0 -> sendHandoff(requireNonNull(lastHandoff));
      case 1 ->
          sendHandoff(
              requireNonNull(lastHandoff).toBuilder()
                  .setRequestId(client.createRequestId())
                  .build());
      case 2 ->
          sendAppend(lastAppend == null ? createAppend(nextPosition, random) : lastAppend, random);
      case 3 ->
          sendAppend(
              createAppend(
                  random.nextBoolean() ? nextPosition / 2 : nextPosition + 1_000_000, random),
              random);
      case 4 -> reader.readPage(streamId, random);
      case 5 -> {
        reader.readSnapshot(streamId, release);
        writeSnapshot(random);
      }
      default -> sendAppend(createAppend(nextPosition, random), random);
    }
  }

  private void acquireStream() {
    HandoffRequest handoff =
        HandoffRequest.newBuilder()
            .setRequestId(client.createRequestId())
            .setStreamId(streamId)
            .setNewOwner(owner)
            .setExpectedEpoch(loadHead().getOwnership().getEpoch())
            .build();
    Operation<HandoffRequest, HandoffResponse> call = sendHandoff(handoff);
    if (call.isSuccessful()) {
      lastHandoff = handoff;
      epoch = call.getResponse().getEpoch();
      nextPosition = loadHead().getHead().getNextPosition();
      isFenced = false;
    }
  }

  private Operation<HandoffRequest, HandoffResponse> sendHandoff(HandoffRequest handoff) {
    return client.recordCall(
        record.handoffs,
        streamId,
        client.getRoutedConnection(),
        handoff,
        executor -> new StoreClient(executor).handOff(handoff));
  }

  private AppendRequest createAppend(long position, RandomGenerator random) {
    AppendRequest.Builder append =
        AppendRequest.newBuilder()
            .setStreamId(streamId)
            .setEpoch(epoch)
            .setExpectedPosition(position);
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      append
          .addRecordsBuilder()
          .setRequestId(client.createRequestId())
          .setPayload(Signals.createEvent("Entry", random.nextInt(1_000_000), ""));
    }
    return append.build();
  }

  private void sendAppend(AppendRequest append, RandomGenerator random) {
    Operation<AppendRequest, AppendResponse> call =
        RecordingClient.retryUntil(
            () ->
                client.recordCall(
                    record.appends,
                    streamId,
                    client.drawConnection(random),
                    append,
                    executor -> new StoreClient(executor).appendRecords(append)),
            attempt -> !attempt.isRetryable());
    if (call.isSuccessful()) {
      lastAppend = append;
      nextPosition =
          Math.max(nextPosition, append.getExpectedPosition() + append.getRecordsCount());
    } else if (call.hasCode(ErrorCode.STALE_EPOCH)) {
      isFenced = true;
    } else if (call.hasCode(ErrorCode.WRONG_POSITION)
        && append.getExpectedPosition() == nextPosition) {
      // The epoch is current, so only this owner can have moved the position.
      record.addProbe(Check.EPOCH_HAS_ONE_WRITER, streamId, Probe.OK, call);
    }
  }

  /** One snapshot in three has a wrong digest, and must never be returned. */
  private void writeSnapshot(RandomGenerator random) {
    StreamHead head = loadHead().getHead();
    if (head.getNextPosition() == 0) {
      return;
    }
    ByteString state = ByteString.copyFromUtf8(owner + " at " + head.getNextPosition());
    Snapshot snapshot =
        Snapshot.newBuilder()
            .setStreamId(streamId)
            .setRelease(release)
            .setPosition(head.getNextPosition() - 1)
            .setDigest(random.nextInt(3) == 0 ? release : head.getDigest())
            .setState(state)
            .setChecksum(Hashes.computeCrc32c(state))
            .build();
    client.recordCall(
        record.snapshotWrites,
        streamId,
        client.getRoutedConnection(),
        snapshot,
        executor -> new StoreClient(executor).putSnapshots(List.of(snapshot)));
  }

  private LoadStreamResponse loadHead() {
    return await(new StoreClient(client.getClient()).loadHead(streamId));
  }
}
