package io.pinlog.core.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.StoredHandoff;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;

/**
 * The keys of stored handoffs. The ring that holds them is not ordered by stream, and both halves
 * of a split keep it, so from feature level 3 the key of a stream's handoff has only hashes.
 */
final class HandoffKeys {
  private static final int HASH_BYTES = 16;

  private HandoffKeys() {}

  static ByteString createKey(int featureLevel, int slot, HandoffRequest request) {
    if (request.hasStreamId() && featureLevel >= FeatureLevels.THIRD_LEVEL) {
      return createStreamPrefix(slot, request.getStreamId())
          .concat(computeHash(request.getRequestId()));
    }
    return new KeyBuilder()
        .addSlot(slot)
        .addInt(request.getScopeCase().getNumber())
        .addString(request.getApplication() + request.getStreamType() + request.getStreamId())
        .addString(request.getRequestId())
        .build();
  }

  /** Deletes the handoffs of {@code stream}. Needs feature level 3. */
  static void deleteHandoffs(HistoryTransaction transaction, StreamKey stream) {
    transaction.deletePrefix(
        Tables.HANDOFFS, createStreamPrefix(stream.getSlot(), stream.getStreamId()));
  }

  /** Converts the keys of lower levels, and drops those of deleted streams and of other slots. */
  static void convertToThirdLevel(HistoryTransaction transaction) {
    transaction.scanPrefix(
        Tables.HANDOFF_RING,
        ByteString.EMPTY,
        (ringKey, key) -> {
          int slot = Keys.decodeSlot(key, 0);
          StoredHandoff handoff =
              Slots.containsSlot(transaction.getSlots(), slot)
                  ? transaction.getMessage(Tables.HANDOFFS, key, StoredHandoff.parser())
                  : null;
          if (handoff == null) {
            transaction.deleteValue(Tables.HANDOFF_RING, ringKey);
          } else if (handoff.getRequest().hasStreamId()) {
            HandoffRequest request = handoff.getRequest();
            ByteString newKey = createKey(FeatureLevels.THIRD_LEVEL, slot, request);
            transaction.deleteValue(Tables.HANDOFFS, key);
            transaction.putValue(Tables.HANDOFF_RING, ringKey, newKey);
            if (transaction.getTombstone(new StreamKey(request.getStreamId())) == null) {
              transaction.putValue(Tables.HANDOFFS, newKey, handoff.toByteString());
            }
          }
          return true;
        });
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
