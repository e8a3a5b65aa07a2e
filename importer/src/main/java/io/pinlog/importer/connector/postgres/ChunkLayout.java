package io.pinlog.importer.connector.postgres;

import static java.util.stream.Collectors.joining;

import io.pinlog.api.v1.ChunkBoundary;
import io.pinlog.api.v1.SourceDescription;
import io.pinlog.api.v1.SourceTable;
import io.pinlog.importer.source.StreamKeys;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** The key ranges of the chunks. The first has no lower bound and the last no upper bound. */
final class ChunkLayout {
  private static final int SAMPLES_PER_CHUNK = 32;
  private static final int MAX_CHUNK_COUNT = 20_000;

  /** A chunk is held in memory, so wide rows make it shorter. */
  private static final long TARGET_CHUNK_BYTES = 32 << 20;

  private final List<KeyType> keyTypes;
  private final List<List<String>> boundaries;

  ChunkLayout(SourceDescription description) {
    this.keyTypes = getKeyTypes(description.getTables(0));
    this.boundaries =
        description.getBoundariesList().stream()
            .map(boundary -> List.copyOf(boundary.getKeyValuesList()))
            .toList();
  }

  /** Chooses boundaries about {@code chunkRowCount} rows apart, from a sample of all tables. */
  static List<ChunkBoundary> sampleBoundaries(
      Database.Session session, List<SourceTable> tables, int chunkRowCount) {
    long rowCount = tables.stream().mapToLong(table -> estimateRowCount(session, table)).sum();
    long tableBytes =
        session.queryLong(
            "SELECT coalesce(sum(pg_table_size(relation)), 0) FROM unnest(?::oid[]) relation",
            (Object) Catalog.getRelationOids(tables));
    long rowBytes = rowCount == 0 ? 1 : Math.max(1, tableBytes / rowCount);
    long rowsPerChunk =
        Math.max(
            Math.clamp(TARGET_CHUNK_BYTES / rowBytes, 1, chunkRowCount),
            rowCount / MAX_CHUNK_COUNT);
    long samplesPerChunk = Math.min(SAMPLES_PER_CHUNK, rowsPerChunk);
    String samples =
        tables.stream()
            .map(
                table ->
                    "SELECT %s FROM %s TABLESAMPLE BERNOULLI (%s)"
                        .formatted(
                            formatSortExpressions(table),
                            table.getSqlName(),
                            100.0 * samplesPerChunk / rowsPerChunk))
            .collect(joining(" UNION ALL "));
    int columnCount = tables.getFirst().getStreamKeyCount();
    String columns =
        IntStream.range(0, columnCount).mapToObj(index -> "key" + index).collect(joining(", "));
    String sql =
        """
        SELECT DISTINCT %1$s
        FROM (SELECT *, row_number() OVER (ORDER BY %1$s) AS rank FROM (%2$s) sample (%1$s)) ranked
        WHERE rank %% %3$d = 0 ORDER BY %1$s
        """
            .formatted(columns, samples, samplesPerChunk);
    return session.queryRows(
        sql,
        row -> {
          ChunkBoundary.Builder boundary = ChunkBoundary.newBuilder();
          for (int column = 1; column <= columnCount; column++) {
            boundary.addKeyValues(row.getString(column));
          }
          return boundary.build();
        });
  }

  static List<KeyType> getKeyTypes(SourceTable table) {
    return table.getStreamKeyList().stream()
        .map(
            name ->
                KeyType.findType(table.getColumns(RowEncoder.findColumn(table, name)).getTypeOid())
                    .orElseThrow())
        .toList();
  }

  static String formatSortExpressions(SourceTable table) {
    List<KeyType> types = getKeyTypes(table);
    return IntStream.range(0, types.size())
        .mapToObj(index -> types.get(index).formatSortExpression(table.getStreamKey(index)))
        .collect(joining(", "));
  }

  int findChunk(String key) {
    int index =
        Collections.binarySearch(
            boundaries, StreamKeys.parseKey(key, keyTypes.size()), this::compareKeys);
    return index >= 0 ? index + 1 : -index - 1;
  }

  /** Returns the SQL condition that selects the rows of {@code chunk} from {@code table}. */
  String formatCondition(SourceTable table, int chunk) {
    String key = "(" + formatSortExpressions(table) + ")";
    return (chunk == 0 ? "true" : key + " >= " + formatBoundary(chunk - 1))
        + (chunk == boundaries.size() ? "" : " AND " + key + " < " + formatBoundary(chunk));
  }

  private String formatBoundary(int boundaryIndex) {
    return IntStream.range(0, keyTypes.size())
        .mapToObj(
            index -> keyTypes.get(index).formatLiteral(boundaries.get(boundaryIndex).get(index)))
        .collect(joining(", ", "(", ")"));
  }

  private int compareKeys(List<String> left, List<String> right) {
    int order = 0;
    for (int index = 0; index < keyTypes.size() && order == 0; index++) {
      order = keyTypes.get(index).compareValues(left.get(index), right.get(index));
    }
    return order;
  }

  /** Scales the planner's statistics to the current size, unless a partition has none. */
  private static long estimateRowCount(Database.Session session, SourceTable table) {

    long estimate =
        session.queryLong(
            """
            SELECT CASE WHEN bool_or(page_count > 0 AND (reltuples <= 0 OR relpages = 0)) THEN -1
                        ELSE sum(reltuples / greatest(relpages, 1) * page_count)::bigint END
            FROM pg_class, LATERAL (SELECT pg_relation_size(oid) / current_setting('block_size')::int) size (page_count)
            WHERE oid = ANY (?::oid[])
            """,
            (Object) Catalog.getRelationOids(List.of(table)));
    return estimate >= 0
        ? estimate
        : session.queryLong("SELECT count(*) FROM " + table.getSqlName());
  }
}
