package io.pinlog.experiments;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamState;
import io.pinlog.core.command.Command;
import io.pinlog.core.command.EncodedRecord;
import io.pinlog.core.command.LogEntry;
import io.pinlog.core.history.StreamStates;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Times the part of an append that its encoding decides: reading it from a log entry, checking and
 * rewriting the head, and copying the record. It compares the product's protobuf with fixed
 * offsets, which were not adopted (journal/rounds.md). Neither side uses a store.
 */
public final class FlatAppendComparison {
  private static final int APPEND_COUNT = 100;
  private static final int ENTRY_COUNT = 20_000;
  private static final int HASH_BYTES = 32;
  private static final long EPOCH = 7;
  private static final long POSITION = 1_000;

  private final ByteString release = ByteString.copyFrom(new byte[HASH_BYTES]);
  private final byte[] recordCopy = new byte[1_024];
  private final ByteString protobufHead;
  private final byte[] protobufEntry;
  private final byte[] flatHead = new byte[2 * Long.BYTES + HASH_BYTES];
  private final ByteBuffer flatEntry = ByteBuffer.allocate(APPEND_COUNT * recordCopy.length);

  private FlatAppendComparison() {
    StreamState.Builder head =
        StreamState.newBuilder().setNextPosition(POSITION).setDigest(release);
    head.getPinBuilder().setLogicVersion(1).setSchemaVersion(1).setEngineVersion(1);
    protobufHead = head.build().toByteString();
    ByteBuffer.wrap(flatHead).putLong(POSITION);
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    for (int index = 0; index < APPEND_COUNT; index++) {
      StreamRecord.Builder record =
          StreamRecord.newBuilder()
              .setRequestId("request-" + index)
              .setKind(RecordKind.SIGNAL)
              .setRelease(release)
              .setDigest(release);
      record.getPayloadBuilder().setType("Add").setData(ByteString.copyFrom(new byte[512]));
      AppendRequest append =
          AppendRequest.newBuilder()
              .setStreamId("counter/" + index)
              .setEpoch(EPOCH)
              .setExpectedPosition(POSITION)
              .addRecords(record)
              .build();
      Request.Builder request = batch.addRequestsBuilder().setSlot(index);
      request.getStoreCommandBuilder().setAppend(append);
      byte[] streamId = append.getStreamId().getBytes(UTF_8);
      byte[] body = record.build().toByteArray();
      flatEntry.putLong(EPOCH).putLong(POSITION).put(release.toByteArray());
      flatEntry.put(release.toByteArray()).putInt(streamId.length).put(streamId);
      flatEntry.putInt(body.length).put(body);
    }
    protobufEntry =
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .setValidated(true)
            .build()
            .toByteString()
            .concat(batch.build().toByteString())
            .toByteArray();
    flatEntry.flip();
  }

  public static void main(String[] arguments) {
    FlatAppendComparison comparison = new FlatAppendComparison();
    for (int trialIndex = 0; trialIndex < 4; trialIndex++) {
      timeEntries("protobuf", comparison::applyProtobufEntry);
      timeEntries("flat", comparison::applyFlatEntry);
    }
  }

  private static void timeEntries(String name, LongSupplier entryApplier) {
    long startNanos = System.nanoTime();
    long byteCount = 0;
    for (int entryIndex = 0; entryIndex < ENTRY_COUNT; entryIndex++) {
      byteCount += entryApplier.getAsLong();
    }
    long appendCount = (long) ENTRY_COUNT * APPEND_COUNT;
    System.out.printf(
        "%s: %d ns and %d bytes per append%n",
        name, (System.nanoTime() - startNanos) / appendCount, byteCount / appendCount);
  }

  private long applyProtobufEntry() {
    long byteCount = 0;
    for (Command command : LogEntry.decodeEntry(1, protobufEntry).commands()) {
      Command.Append append = (Command.Append) command;
      EncodedRecord record = append.records().getFirst();
      StreamState.Builder head = StreamStates.parseMutableState(protobufHead);
      if (append.epoch() == EPOCH
          && append.expectedPosition() == head.getNextPosition()
          && record.header().getRelease().equals(release)) {
        record.body().copyTo(recordCopy, 0);
        head.setNextPosition(POSITION + 1).setDigest(record.header().getDigest());
        byteCount += record.body().size() + head.build().toByteString().size();
      }
    }
    return byteCount;
  }

  private long applyFlatEntry() {
    long byteCount = 0;
    byte[] entry = flatEntry.array();
    byte[] expectedRelease = release.toByteArray();
    for (int offset = 0; offset < flatEntry.limit(); ) {
      int releaseOffset = offset + 2 * Long.BYTES;
      int digestOffset = releaseOffset + HASH_BYTES;
      int idOffset = digestOffset + HASH_BYTES + Integer.BYTES;
      int bodyOffset = idOffset + flatEntry.getInt(idOffset - Integer.BYTES) + Integer.BYTES;
      int bodyBytes = flatEntry.getInt(bodyOffset - Integer.BYTES);
      ByteBuffer head = ByteBuffer.wrap(flatHead.clone());
      if (flatEntry.getLong(offset) == EPOCH
          && flatEntry.getLong(offset + Long.BYTES) == head.getLong(0)
          && Arrays.equals(entry, releaseOffset, digestOffset, expectedRelease, 0, HASH_BYTES)) {
        System.arraycopy(entry, bodyOffset, recordCopy, 0, bodyBytes);
        head.putLong(0, POSITION + 1).put(2 * Long.BYTES, entry, digestOffset, HASH_BYTES);
        byteCount += bodyBytes + head.capacity();
      }
      offset = bodyOffset + bodyBytes;
    }
    return byteCount;
  }
}
