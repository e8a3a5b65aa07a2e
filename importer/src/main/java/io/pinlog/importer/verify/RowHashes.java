package io.pinlog.importer.verify;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.pinlog.importer.source.RowSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The hashes of the rows that one baseline or change removes and adds. PostgreSQL's copy and feed
 * encode a row to the same bytes, so those are hashed without being decoded.
 *
 * @param transactionId 0 for a baseline, which every snapshot contains
 */
record RowHashes(List<Long> removed, List<Long> added, long transactionId) {
  private static final JsonFactory JSON = new JsonFactory();
  private static final HashFunction HASH = Hashing.farmHashFingerprint64();

  /** Includes the key and the table, so that a sum of hashes changes if a row is misplaced. */
  static long computeHash(
      AlteredColumns altered, String key, String table, byte[] bytes, int offset, int length) {
    // An odd factor keeps distinct hashes distinct.
    long factor = (((long) key.hashCode() << 32) + 2L * table.hashCode()) | 1;
    if (altered.affectsRow(key, table)) {
      JsonNode row = RowSet.parseJson(ByteString.copyFrom(bytes, offset, length));
      return factor * RowSet.computeFingerprint(table, altered.removeFromRow(key, table, row));
    }
    return factor * HASH.hashBytes(bytes, offset, length).asLong();
  }

  static RowHashes parseEvent(AlteredColumns altered, String key, ByteString event) {
    byte[] bytes = event.toByteArray();
    List<Long> removed = new ArrayList<>();
    List<Long> added = new ArrayList<>();
    long transactionId = 0;
    // LegacyPayloads writes the table before the images.
    String table = "";
    try (JsonParser parser = JSON.createParser(bytes)) {
      parser.nextToken();
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        if (parser.nextToken() == JsonToken.VALUE_NULL) {
          continue;
        }
        switch (field) {
          case "table" -> table = parser.getText();
          case "transactionId" -> transactionId = parser.getLongValue();
          case "before" -> removed.add(hashRow(parser, altered, key, table, bytes));
          case "after" -> added.add(hashRow(parser, altered, key, table, bytes));
          case "tables" -> hashTables(parser, altered, key, bytes, added);
          default -> parser.skipChildren();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new RowHashes(removed, added, transactionId);
  }

  private static void hashTables(
      JsonParser parser, AlteredColumns altered, String key, byte[] bytes, List<Long> hashes)
      throws IOException {
    for (String table = parser.nextFieldName(); table != null; table = parser.nextFieldName()) {
      parser.nextToken();
      while (parser.nextToken() == JsonToken.START_OBJECT) {
        hashes.add(hashRow(parser, altered, key, table, bytes));
      }
    }
  }

  /** Moves {@code parser} from the start of a row's object to its end. */
  private static long hashRow(
      JsonParser parser, AlteredColumns altered, String key, String table, byte[] bytes)
      throws IOException {
    int start = (int) parser.currentLocation().getByteOffset() - 1;
    int end = (int) parser.skipChildren().currentLocation().getByteOffset();
    return computeHash(altered, key, table, bytes, start, end - start);
  }
}
