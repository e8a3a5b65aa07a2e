package io.pinlog.importer.connector.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Optional;
import org.postgresql.core.Oid;

/** The column types that can be part of a stream key, with an order that Java and SQL share. */
enum KeyType {
  INTEGER,
  TEXT,
  UUID;

  static Optional<KeyType> findType(int typeOid) {
    return switch (typeOid) {
      case Oid.INT2, Oid.INT4, Oid.INT8 -> Optional.of(INTEGER);
      case Oid.TEXT, Oid.VARCHAR -> Optional.of(TEXT);
      case Oid.UUID -> Optional.of(KeyType.UUID);
      default -> Optional.empty();
    };
  }

  int compareValues(String left, String right) {
    return this == INTEGER
        ? Long.compare(Long.parseLong(left), Long.parseLong(right))
        : Arrays.compareUnsigned(left.getBytes(UTF_8), right.getBytes(UTF_8));
  }

  /** Returns an SQL expression that sorts {@code column} like {@link #compareValues}. */
  String formatSortExpression(String column) {
    return Database.quoteIdentifier(column) + (this == TEXT ? " COLLATE \"C\"" : "");
  }

  /** An integer boundary from one table may exceed a narrower column type in another. */
  String formatLiteral(String value) {
    return Database.quoteLiteral(value) + (this == INTEGER ? "::bigint" : "");
  }
}
