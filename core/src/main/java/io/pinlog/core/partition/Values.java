package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.RangeOwnership;
import io.pinlog.api.v1.ReadValuesRequest;
import io.pinlog.api.v1.ReadValuesResponse;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.WriteValuesRequest;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.Table;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The named key-value tables that applications keep in a partition. */
final class Values {
  private Values() {}

  static void writeValues(CommandContext context, WriteValuesRequest request) {
    request
        .getEntriesList()
        .forEach(
            entry ->
                checkOwner(context, request.getApplication(), request.getOwner(), entry.getSlot()));
    for (KeyValue expected : request.getExpectedEntriesList()) {
      checkOwner(context, request.getApplication(), request.getOwner(), expected.getSlot());
      ByteString stored =
          context.transaction.getValue(Table.VALUES, createKey(request.getTable(), expected));
      ByteString expectedValue = expected.hasValue() ? expected.getValue() : null;
      if (!Objects.equals(stored, expectedValue)) {
        throw createRefusal(
            ErrorCode.CONFLICT,
            "Table %s, slot %d, key 0x%.200s: expected %s, found %s",
            request.getTable(),
            expected.getSlot(),
            Hashes.formatHex(expected.getKey()),
            describeValue(expectedValue),
            describeValue(stored));
      }
    }
    for (KeyValue entry : request.getEntriesList()) {
      ByteString key = createKey(request.getTable(), entry);
      if (entry.hasValue()) {
        context.transaction.putValue(Table.VALUES, key, entry.getValue());
      } else {
        context.transaction.deleteValue(Table.VALUES, key);
      }
    }
  }

  /** Returns entries by slot and key. The cursor is the slot and key of the next entry. */
  static ReadValuesResponse readValues(
      HistoryView view, SlotRange slots, ReadValuesRequest request) {
    ReadValuesResponse.Builder response = ReadValuesResponse.newBuilder();
    PageLimit limit =
        new PageLimit(
            request.getMaxEntryCount() == 0 ? request.getKeysCount() : request.getMaxEntryCount());
    ByteString prefix = new KeyBuilder().addString(request.getTable()).build();
    ByteString startKey =
        request.getCursor().isEmpty() && request.hasAfter()
            ? Keys.getSuccessor(createKey(request.getTable(), request.getAfter()))
            : prefix.concat(request.getCursor());
    BiPredicate<ByteString, ByteString> visitor =
        (key, value) -> {
          ByteString suffix = key.substring(prefix.size());
          KeyValue entry =
              KeyValue.newBuilder()
                  .setSlot(Keys.decodeSlot(suffix, 0))
                  .setKey(suffix.substring(Short.BYTES))
                  .setValue(value)
                  .build();
          if (!limit.tryAdd(entry)) {
            response.setCursor(suffix);
            return false;
          }
          response.addEntries(entry);
          return true;
        };
    if (request.getKeysCount() == 0) {
      view.scanRange(Table.VALUES, startKey, Keys.getPrefixEnd(prefix), visitor);
      return response.build();
    }
    TreeSet<ByteString> keys = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
    for (KeyValue entry : request.getKeysList()) {
      checkSlot(slots, entry.getSlot());
      keys.add(createKey(request.getTable(), entry));
    }
    for (ByteString key : keys.tailSet(startKey)) {
      ByteString value = view.getValue(Table.VALUES, key);
      if (value != null && !visitor.test(key, value)) {
        break;
      }
    }
    return response.build();
  }

  static void checkOwner(CommandContext context, String application, String writer, int slot) {
    checkSlot(context.slots, slot);
    List<RangeOwnership> ranges = context.getCatalog().getApplication(application).getRangesList();
    String owner = OwnershipRanges.getOwnership(ranges, slot).getOwner();
    if (!owner.equals(writer)) {
      throw createRefusal(
          ErrorCode.STALE_EPOCH,
          "Application %s, slot %d: expected owner \"%s\", found \"%s\"",
          application,
          slot,
          owner,
          writer);
    }
  }

  private static void checkSlot(SlotRange partitionSlots, int slot) {
    Slots.checkPartitionSlots(partitionSlots, Slots.createRange(slot, slot + 1));
  }

  static ByteString createKey(String table, KeyValue entry) {
    return new KeyBuilder()
        .addString(table)
        .addSlot(entry.getSlot())
        .addBytes(entry.getKey())
        .build();
  }

  private static String describeValue(@Nullable ByteString value) {
    return value == null
        ? "no value"
        : value.size() + " bytes with CRC32C " + Integer.toHexString(Hashes.computeCrc32c(value));
  }
}
