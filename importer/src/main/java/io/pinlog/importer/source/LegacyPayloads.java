package io.pinlog.importer.source;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Baseline;
import io.pinlog.api.v1.ErrorCode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Builds the JSON of baseline and change events around row images that are already encoded. */
public final class LegacyPayloads {
  /** Parses JSON without rounding its numbers. */
  public static final ObjectReader EXACT_READER =
      JsonMapper.builder()
          .enable(
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build()
          .reader();

  private static final ByteString NULL = ByteString.copyFromUtf8("null");
  private static final ByteString AFTER_FIELD = ByteString.copyFromUtf8(",\"after\":");
  private static final ByteString TRUE_SUFFIX = ByteString.copyFromUtf8("true}");
  private static final ByteString FALSE_SUFFIX = ByteString.copyFromUtf8("false}");
  private static final ByteString COMMA = ByteString.copyFromUtf8(",");
  private static final ByteString BASELINE_SUFFIX = ByteString.copyFromUtf8("]}}");

  private LegacyPayloads() {}

  /** Returns one baseline, or several if the rows exceed the size limit of an event. */
  public static List<Baseline> encodeBaselines(
      String streamPrefix, String key, List<ChunkReader.Row> rows) {
    List<ByteString> parts = new ArrayList<>();
    String table = null;
    for (ChunkReader.Row row : rows) {
      parts.add(
          row.table().equals(table)
              ? COMMA
              : ByteString.copyFromUtf8(
                  (table == null ? "{\"tables\":{" : "],") + quoteText(row.table()) + ":["));
      parts.add(row.image());
      table = row.table();
    }
    parts.add(BASELINE_SUFFIX);
    long size = computeSize(parts);
    if (size > Protocol.MAX_EVENT_BYTES && rows.size() > 1) {
      return Stream.of(rows.subList(0, rows.size() / 2), rows.subList(rows.size() / 2, rows.size()))
          .flatMap(half -> encodeBaselines(streamPrefix, key, half).stream())
          .toList();
    }
    try {
      validateEvent(streamPrefix + key, size);
    } catch (PinlogException e) {
      throw new PinlogException(
          e.getCode(), "Table %s, key %.200s: %s".formatted(table, key, e.getMessage()), e);
    }
    return List.of(
        Baseline.newBuilder()
            .setKey(key)
            .setData(joinParts(parts))
            .setRowCount(rows.size())
            .build());
  }

  /** Clears {@code endsTransaction}, which is the last field of a change and initially true. */
  public static ByteString clearTransactionEnd(ByteString change) {
    return joinParts(
        List.of(change.substring(0, change.size() - TRUE_SUFFIX.size()), FALSE_SUFFIX));
  }

  static void validateEvent(String streamId, long sizeBytes) {
    StreamIds.validateStreamId(streamId);
    if (sizeBytes > Imports.MAX_PAYLOAD_BYTES) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "expected an event of at most %d bytes, found %d"
              .formatted(Imports.MAX_PAYLOAD_BYTES, sizeBytes));
    }
  }

  static ByteString encodeChange(RowChange change, String position, long transactionId) {
    return joinParts(
        List.of(
            ByteString.copyFromUtf8(
                "{\"table\":"
                    + quoteText(change.table())
                    + ",\"operation\":\""
                    + change.operation()
                    + "\",\"before\":"),
            change.before() == null ? NULL : change.before().json(),
            AFTER_FIELD,
            change.after() == null ? NULL : change.after().json(),
            ByteString.copyFromUtf8(
                ",\"position\":\""
                    + position
                    + "\",\"transactionId\":"
                    + transactionId
                    + ",\"endsTransaction\":"),
            TRUE_SUFFIX));
  }

  private static String quoteText(String text) {
    return JsonBytes.appendQuoted(new StringBuilder(), text).toString();
  }

  private static long computeSize(List<ByteString> parts) {
    long size = 0;
    for (ByteString part : parts) {
      size += part.size();
    }
    return size;
  }

  private static ByteString joinParts(List<ByteString> parts) {
    ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(computeSize(parts)));
    parts.forEach(part -> part.copyTo(buffer));
    return UnsafeByteOperations.unsafeWrap(buffer.array());
  }
}
