-- Prints a fence marker. Run it with mysql -NBr DATABASE after the last write to the mapped tables.
SET NAMES utf8mb4;
SET SESSION sql_mode = 'NO_BACKSLASH_ESCAPES', time_zone = '+00:00', group_concat_max_len = 16777216;
SET @pinlog_time_ms = ROUND(UNIX_TIMESTAMP(NOW(3)) * 1000), @pinlog_tables = NULL, @pinlog_keys = NULL, @pinlog_ambiguous_key = NULL,
  @pinlog_comparisons = 'SELECT NULL AS spelling FROM DUAL WHERE FALSE', @pinlog_table_index = 0, @pinlog_key_counts = '1, 1';
-- The text of FloatEncoding for the double ?, whose exponent is #. LOG2 is inexact near a power of two.
SET @pinlog_double_bits = REPLACE(REPLACE(
  'IF(? + 0e0 = 0, 0, SIGN(?) * (CAST(# + 1022 AS SIGNED) * 4503599627370496 + CAST(ABS(? + 0e0) / POW(2, #) * 4503599627370496 AS SIGNED)))',
  '#', 'GREATEST(~ - (ABS(? + 0e0) < POW(2, ~)), -1022)'), '~', 'LEAST(ROUND(LOG2(ABS(?))), 1023)');
-- What a DOUBLE(M,D) stores for the shortest decimal of the double ?.
SET @pinlog_stored_double = 'IF(? + 0e0 BETWEEN 0 AND 1 OR ABS(? + 0e0) > 1e16, ? + 0e0,
  FLOOR(? + 0e0) + (CAST(? + 0e0 AS DECIMAL(65, 30)) - CAST(FLOOR(? + 0e0) AS SIGNED) + 0e0))';

${tables}
-- InnoDB would lock every row for the subquery of a SET statement.
SET @pinlog_query = CONCAT('SELECT CONVERT(MIN(spelling) USING utf8mb4) INTO @pinlog_ambiguous_key FROM (',
  REPLACE(REPLACE(@pinlog_comparisons, '#', @pinlog_key_counts), '?', COALESCE(CONVERT(@pinlog_keys USING utf8mb4), '')), ') AS ambiguous_keys');
PREPARE pinlog_statement FROM @pinlog_query;
EXECUTE pinlog_statement;
SELECT CONCAT('{"pinlog":"fence","ts_ms":', @pinlog_time_ms, ',"cutoverId":', CONVERT(JSON_QUOTE(${cutoverId}) USING utf8mb4),
  ',"ambiguousKey":', COALESCE(CONVERT(JSON_QUOTE(@pinlog_ambiguous_key) USING utf8mb4), 'null'), ',"tables":{', CONVERT(@pinlog_tables USING utf8mb4), '}}');
