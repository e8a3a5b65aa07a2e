-- Prints a fence marker. Run it with mysql -NBr DATABASE after the last write to the mapped tables.
SET NAMES utf8mb4;
SET SESSION sql_mode = 'NO_BACKSLASH_ESCAPES', time_zone = '+00:00', group_concat_max_len = 16777216;
SET @pinlog_time_ms = ROUND(UNIX_TIMESTAMP(NOW(3)) * 1000), @pinlog_tables = NULL, @pinlog_keys = NULL, @pinlog_ambiguous_key = NULL;

${tables}
-- InnoDB would lock every row for the subquery of a SET statement.
SET @pinlog_query = CONCAT('SELECT CONVERT(MIN(spelling) USING utf8mb4) INTO @pinlog_ambiguous_key FROM (',
  @pinlog_keys, ') AS spellings GROUP BY weight HAVING COUNT(DISTINCT spelling) > 1 LIMIT 1');
PREPARE pinlog_statement FROM @pinlog_query;
EXECUTE pinlog_statement;
SELECT CONCAT('{"pinlog":"fence","ts_ms":', @pinlog_time_ms, ',"cutoverId":', CONVERT(JSON_QUOTE(${cutoverId}) USING utf8mb4),
  ',"ambiguousKey":', COALESCE(CONVERT(JSON_QUOTE(@pinlog_ambiguous_key) USING utf8mb4), 'null'), ',"tables":{', CONVERT(@pinlog_tables USING utf8mb4), '}}');
