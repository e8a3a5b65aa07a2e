package io.pinlog.systemtests.store;

import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Takes a stream from its other writers again and again, and records every outcome. */
final class CompetingWriter {
  record Acknowledgement(AppendRequest request, AppendResponse response) {}

  final String streamId;
  final List<Long> epochs = new ArrayList<>();
  final List<Acknowledgement> acknowledgements = new ArrayList<>();
  final AtomicLong acknowledgedCount = new AtomicLong();
  long staleCount;

  private final StoreClient store;
  private final String owner;
  private final Random random;
  private long requestCount;

  CompetingWriter(StoreClient store, String streamId, int writerIndex) {
    this.store = store;
    this.streamId = streamId;
    this.owner = "writer-" + writerIndex;
    this.random = new Random(writerIndex);
  }

  void writeUntil(AtomicBoolean stopped) {
    while (!stopped.get()) {
      Polling.sleepFor(Duration.ofMillis(random.nextInt(100)));
      try {
        long epoch =
            random.nextInt(4) == 0
                ? Futures.await(store.acquireStreamType(StreamIds.getType(streamId), owner))
                    .getEpoch(streamId)
                : Futures.await(store.acquireStream(streamId, owner));
        epochs.add(epoch);
        long position = Futures.await(store.loadHead(streamId)).getHead().getNextPosition();
        while (!stopped.get()) {
          position += appendRecords(epoch, position);
        }
      } catch (PinlogException e) {
        // WRONG_POSITION would mean that somebody else appended under this writer's epoch.
        if (e.getCode() != ErrorCode.STALE_EPOCH) {
          throw e;
        }
        staleCount++;
      }
    }
  }

  private int appendRecords(long epoch, long position) {
    AppendRequest.Builder builder =
        AppendRequest.newBuilder()
            .setStreamId(streamId)
            .setEpoch(epoch)
            .setExpectedPosition(position);
    for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
      builder
          .addRecordsBuilder()
          .setRequestId(owner + ":" + requestCount++)
          .getPayloadBuilder()
          .setType("Written");
    }
    AppendRequest request = builder.build();
    acknowledgements.add(new Acknowledgement(request, Futures.await(store.appendRecords(request))));
    acknowledgedCount.incrementAndGet();
    return request.getRecordsCount();
  }
}
