package io.pinlog.core.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.StoredHandoff;
import io.pinlog.core.StoredFeatureLevel;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys of stored handoffs. The ring that holds them is not ordered by stream, and both halves
 * of a split keep it, so from feature level 3 the key of a stream's handoff has only hashes.
 */
final class HandoffKeys {
  /** The partition applies nothing else during a batch. */
  static final int CONVERSION_BATCH_COUNT = 256;

  private static final int HASH_BYTES = 16;

  /** Holds the next ring key to convert, until all are. Both halves of a split keep it. */
  private static final ByteString CURSOR_KEY = ByteString.copyFromUtf8("handoff-conversion");

  private HandoffKeys() {}

  static ByteString createKey(int slot, HandoffRequest request) {
    if (request.hasStreamId()) {
      return createStreamPrefix(slot, request.getStreamId())
          .concat(computeHash(request.getRequestId()));
    }
    return createPlainKey(slot, request);
  }

  static @Nullable StoredHandoff findUnconvertedHandoff(
      HistoryReader reader, int slot, HandoffRequest request) {
    return isConverting(reader)
        ? reader.getMessage(Table.HANDOFFS, createPlainKey(slot, request), StoredHandoff.parser())
        : null;
  }

  /** Deletes the handoffs of {@code stream}. */
  static void deleteHandoffs(HistoryTransaction transaction, StreamKey stream) {
    transaction.deletePrefix(
        Table.HANDOFFS, createStreamPrefix(stream.getSlot(), stream.getStreamId()));
    if (isConverting(transaction)) {
      HandoffRequest scope = HandoffRequest.newBuilder().setStreamId(stream.getStreamId()).build();
      transaction.deletePrefix(Table.HANDOFFS, createPlainPrefix(stream.getSlot(), scope).build());
    }
  }

  static boolean hasUnconvertedKeys(HistoryReader reader) {
    // The first handoff takes index 1 of the ring, and below level 3 no index is ever freed.
    return StoredFeatureLevel.readLevel(reader) < FeatureLevels.THIRD_LEVEL
        ? reader.getValue(Table.HANDOFF_RING, Keys.encodeLong(1)) != null
        : isConverting(reader);
  }

  /** Converts the first batch. The worker requests the others with {@link #continueConversion}. */
  static void convertToThirdLevel(HistoryTransaction transaction) {
    convertBatch(transaction, Keys.encodeLong(0));
  }

  static void continueConversion(HistoryTransaction transaction) {
    ByteString cursor = transaction.getValue(Table.CATALOG, CURSOR_KEY);
    if (cursor != null) {
      transaction.deleteValue(Table.CATALOG, CURSOR_KEY);
      convertBatch(transaction, cursor);
    }
  }

  private static boolean isConverting(HistoryReader reader) {
    return reader.getValue(Table.CATALOG, CURSOR_KEY) != null;
  }

  private static void convertBatch(HistoryTransaction transaction, ByteString firstRingKey) {
    Map<ByteString, ByteString> batch = new LinkedHashMap<>();
    transaction.scanRange(
        Table.HANDOFF_RING,
        firstRingKey,
        null,
        (ringKey, key) -> {
          if (batch.size() == CONVERSION_BATCH_COUNT) {
            transaction.putValue(Table.CATALOG, CURSOR_KEY, ringKey);
            return false;
          }
          batch.put(ringKey, key);
          return true;
        });
    batch.forEach((ringKey, key) -> convertKey(transaction, ringKey, key));
  }

  /** Drops the key of a deleted stream or of another slot. A key of level 3 stays the same. */
  private static void convertKey(
      HistoryTransaction transaction, ByteString ringKey, ByteString key) {
    int slot = Keys.decodeSlot(key, 0);
    StoredHandoff handoff =
        Slots.containsSlot(transaction.getSlots(), slot)
            ? transaction.getMessage(Table.HANDOFFS, key, StoredHandoff.parser())
            : null;
    if (handoff == null) {
      transaction.deleteValue(Table.HANDOFF_RING, ringKey);
    } else if (handoff.getRequest().hasStreamId()) {
      HandoffRequest request = handoff.getRequest();
      ByteString newKey = createKey(slot, request);
      transaction.deleteValue(Table.HANDOFFS, key);
      transaction.putValue(Table.HANDOFF_RING, ringKey, newKey);
      if (transaction.getTombstone(new StreamKey(request.getStreamId())) == null) {
        transaction.putValue(Table.HANDOFFS, newKey, handoff.toByteString());
      }
    }
  }

  static ByteString createPlainKey(int slot, HandoffRequest request) {
    return createPlainPrefix(slot, request).addString(request.getRequestId()).build();
  }

  private static KeyBuilder createPlainPrefix(int slot, HandoffRequest request) {
    return new KeyBuilder()
        .addSlot(slot)
        .addInt(request.getScopeCase().getNumber())
        .addString(request.getApplication() + request.getStreamType() + request.getStreamId());
  }

  private static ByteString createStreamPrefix(int slot, String streamId) {
    return new KeyBuilder()
        .addSlot(slot)
        .addInt(HandoffRequest.STREAM_ID_FIELD_NUMBER)
        .addBytes(computeHash(streamId))
        .build();
  }

  private static ByteString computeHash(String text) {
    return Hashes.computeSha256(text.getBytes(UTF_8)).substring(0, HASH_BYTES);
  }
}
