package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.Outcomes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RequestOutcome;
import io.pinlog.api.v1.StoreOutcomeRequest;
import io.pinlog.api.v1.StoreOutcomeResponse;
import io.pinlog.api.v1.SweepOutcomesRequest;
import io.pinlog.api.v1.Tombstone;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stores the refusals and reservations of a workflow's request IDs, outside its history. A record
 * and an outcome with one request ID exclude each other, so the first to commit holds, and a
 * delayed attempt changes nothing.
 */
final class RequestOutcomes {
  /** Bounds the time for which one command occupies the partition. */
  static final int PAGE_ENTRY_COUNT = 2048;

  private static final int MAX_TEXT_LENGTH = 1000;
  private static final ByteString DELETION_ID_PREFIX =
      ByteString.copyFromUtf8(Outcomes.DELETION_ID_PREFIX);

  private RequestOutcomes() {}

  static @Nullable RequestOutcome findOutcome(
      HistoryReader reader, StreamKey stream, ByteString requestId) {
    ByteString key = createKey(stream, requestId);
    RequestOutcome outcome =
        reader.getMessage(Table.REQUEST_OUTCOMES, key, RequestOutcome.parser());
    return outcome == null && requestId.startsWith(DELETION_ID_PREFIX)
        ? reader.getMessage(
            Table.EXPIRED_OUTCOMES, createHashedKey(stream, key), RequestOutcome.parser())
        : outcome;
  }

  /** Throws the final failure of {@code requestId}, if it has an outcome. */
  static void checkUndecided(CommandContext context, StreamKey stream, ByteString requestId) {
    RequestOutcome outcome =
        context.featureLevel < FeatureLevels.FOURTH_LEVEL
            ? null
            : findOutcome(context.transaction, stream, requestId);
    if (outcome != null) {
      throw new PinlogException(
          Outcomes.createRetryFailure(stream.getStreamId(), requestId.toStringUtf8(), outcome));
    }
  }

  static StoreOutcomeResponse storeOutcome(
      CommandContext context, StreamKey stream, StoreOutcomeRequest request) {
    HistoryTransaction transaction = context.transaction;
    ByteString requestId = request.getRequestIdBytes();
    StreamDeletion.checkNotDeleted(transaction, stream);
    StoreOutcomeResponse.Builder response = StoreOutcomeResponse.newBuilder();
    if (transaction.findPosition(stream, requestId) >= 0) {
      return response.setDuplicate(true).build();
    }
    RequestOutcome original = findOutcome(transaction, stream, requestId);
    if (original != null) {
      return response.setDuplicate(true).setOutcome(original).build();
    }
    // Arbitrary stream types would each get a quota. The deletions of plain streams share one.
    ApplicationOwnership owner = context.getCatalog().findApplicationOfType(stream.getStreamType());
    if (owner == null && !request.getRequestId().startsWith(Outcomes.DELETION_ID_PREFIX)) {
      throw createRefusal(
          ErrorCode.NOT_FOUND,
          "Stream %s: expected a deployed application with its type, found none",
          stream);
    }
    RequestOutcome outcome = truncateRefusal(request.getOutcome());
    ByteString key = createKey(stream, requestId);
    if (outcome.hasRefusal()) {
      RefusalQuotas.chargeBytes(
          transaction,
          owner == null ? "" : owner.getApplication(),
          request,
          key.size() + outcome.getSerializedSize());
    }
    transaction.putValue(Table.REQUEST_OUTCOMES, key, outcome.toByteString());
    return response.setOutcome(outcome).build();
  }

  /** Replaces a refusal that is stored elsewhere, so it needs no quota. */
  static void refusePermanently(
      HistoryTransaction transaction, StreamKey stream, ByteString requestId, Failure refusal) {
    RequestOutcome outcome =
        RequestOutcome.newBuilder()
            .setOperation("delivery")
            .setRefusal(refusal)
            .setTimeMs(Long.MAX_VALUE)
            .build();
    transaction.putValue(
        Table.REQUEST_OUTCOMES, createKey(stream, requestId), outcome.toByteString());
  }

  /** Ignores refused deletions, which would otherwise make an unknown stream deletable. */
  static boolean hasOutcomes(HistoryReader reader, StreamKey stream) {
    ByteString deletions = createDeletionPrefix(stream);
    return hasKeys(reader, stream.toBytes(), deletions)
        || hasKeys(
            reader,
            requireNonNull(Keys.getPrefixEnd(deletions)),
            Keys.getPrefixEnd(stream.toBytes()));
  }

  private static boolean hasKeys(
      HistoryReader reader, ByteString startKey, @Nullable ByteString endKey) {
    return !reader.scanRange(Table.REQUEST_OUTCOMES, startKey, endKey, (_, _) -> false);
  }

  /** Deletes one page. The stream's tombstone hides the rest, until a sweep removes it. */
  static void deleteOutcomes(CommandContext context, StreamKey stream, Tombstone tombstone) {
    readPage(context.transaction, stream.toBytes(), Keys.getPrefixEnd(stream.toBytes()))
        .forEach(entry -> eraseOutcome(context, stream, tombstone, entry));
  }

  /**
   * An expired stream can still be deleted from its archive, so it keeps its refused deletions.
   * From feature level 5 it keeps them without its ID.
   */
  private static void eraseOutcome(
      CommandContext context,
      StreamKey stream,
      Tombstone tombstone,
      Map.Entry<ByteString, ByteString> entry) {
    if (tombstone.getExpired() && entry.getKey().startsWith(createDeletionPrefix(stream))) {
      if (context.featureLevel < FeatureLevels.FIFTH_LEVEL) {
        return;
      }
      RequestOutcome.Builder outcome =
          StoredMessages.parseMessage(RequestOutcome.parser(), entry.getValue()).toBuilder();
      if (outcome.hasRefusal()) {
        outcome
            .getRefusalBuilder()
            .setMessage("The deletion was refused before the stream expired");
      }
      context.transaction.putValue(
          Table.EXPIRED_OUTCOMES,
          createHashedKey(stream, entry.getKey()),
          outcome.build().toByteString());
    }
    context.transaction.deleteValue(Table.REQUEST_OUTCOMES, entry.getKey());
  }

  private static ByteString createHashedKey(StreamKey stream, ByteString key) {
    return new KeyBuilder()
        .addSlot(stream.getSlot())
        .addBytes(Hashes.computeSha256(key.toByteArray()))
        .build();
  }

  private static ByteString createDeletionPrefix(StreamKey stream) {
    return createKey(stream, DELETION_ID_PREFIX);
  }

  /** Returns the cursor of the next page, which is empty after the last. */
  static ByteString sweepOutcomes(CommandContext context, SweepOutcomesRequest request) {
    HistoryTransaction transaction = context.transaction;
    long minTimeMs = request.getTimeMs() - Outcomes.REFUSAL_RETENTION.toMillis();
    List<Map.Entry<ByteString, ByteString>> page = readPage(transaction, request.getCursor(), null);
    for (Map.Entry<ByteString, ByteString> entry : page) {
      RequestOutcome outcome =
          StoredMessages.parseMessage(RequestOutcome.parser(), entry.getValue());
      StreamKey stream = StreamKey.fromPrefix(entry.getKey());
      Tombstone tombstone = StreamDeletion.findTombstone(transaction, stream);
      if (outcome.hasRefusal() && outcome.getTimeMs() < minTimeMs) {
        transaction.deleteValue(Table.REQUEST_OUTCOMES, entry.getKey());
      } else if (tombstone != null) {
        eraseOutcome(context, stream, tombstone, entry);
      }
    }
    return page.size() < PAGE_ENTRY_COUNT
        ? ByteString.EMPTY
        : Keys.getSuccessor(page.getLast().getKey());
  }

  private static List<Map.Entry<ByteString, ByteString>> readPage(
      HistoryReader reader, ByteString startKey, @Nullable ByteString endKey) {
    List<Map.Entry<ByteString, ByteString>> page = new ArrayList<>();
    reader.scanRange(
        Table.REQUEST_OUTCOMES,
        startKey,
        endKey,
        (key, value) -> page.add(Map.entry(key, value)) && page.size() < PAGE_ENTRY_COUNT);
    return page;
  }

  private static RequestOutcome truncateRefusal(RequestOutcome outcome) {
    Failure refusal = outcome.getRefusal();
    return outcome.hasRefusal()
        ? outcome.toBuilder()
            .setRefusal(
                refusal.toBuilder()
                    .setMessage(Ascii.truncate(refusal.getMessage(), MAX_TEXT_LENGTH, "..."))
                    .setReason(Ascii.truncate(refusal.getReason(), MAX_TEXT_LENGTH, "...")))
            .build()
        : outcome;
  }

  private static ByteString createKey(StreamKey stream, ByteString requestId) {
    return stream.startKey().addBytes(requestId).build();
  }
}
