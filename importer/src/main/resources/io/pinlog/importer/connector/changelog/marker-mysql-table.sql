-- The name matches in any letter case, as in the importer.
SET @pinlog_database = ${database}, @pinlog_table = ${table}, @pinlog_table_index = @pinlog_table_index + 1;
SELECT table_schema, table_name INTO @pinlog_database, @pinlog_table FROM information_schema.tables
WHERE CAST(LOWER(table_schema) AS BINARY) = CAST(LOWER(${database}) AS BINARY)
  AND CAST(LOWER(table_name) AS BINARY) = CAST(LOWER(${table}) AS BINARY)
ORDER BY CAST(table_schema AS BINARY) = ${database} DESC, CAST(table_name AS BINARY) = ${table} DESC LIMIT 1;
SET @pinlog_sql_name = CONCAT('`', REPLACE(CONVERT(@pinlog_database USING utf8mb4), '`', '``'),
  '`.`', REPLACE(CONVERT(@pinlog_table USING utf8mb4), '`', '``'), '`');

-- Groups the keys of all tables under this table's collations, which may ignore trailing spaces.
-- A part that this table's character set cannot represent equals none of its keys.
-- One whose _bin collation takes precedence in a join is compared only under that collation.
SELECT GROUP_CONCAT(IF(collation_name IS NULL, CONCAT('CAST(', part, ' AS BINARY)'),
    REPLACE(CONCAT('IF(HEX(CONVERT(? USING utf8mb4)) = HEX(', part, '), SHA2(WEIGHT_STRING(IF(? = RTRIM(?), RTRIM(?), ?)), 256), NULL)'), '?',
      CONCAT('(CONVERT(', part, ' USING ', character_set_name, ') COLLATE ', collation_name, ')'))) ORDER BY part),
  GROUP_CONCAT(IF(RIGHT(collation_name, 4) <> '_bin',
    CONCAT(part, '_bin_charset NOT IN (''utf8mb4'', ''', character_set_name, ''')'), 'TRUE') ORDER BY part SEPARATOR ' AND '),
  COUNT(collation_name) > 0 INTO @pinlog_weights, @pinlog_is_comparable, @pinlog_has_text_key
FROM (
  SELECT CONCAT('part_', FIELD(CAST(LOWER(column_name) AS BINARY), ${keyNames})) AS part, character_set_name, collation_name
  FROM information_schema.columns WHERE table_schema = @pinlog_database AND table_name = @pinlog_table
) AS key_columns WHERE part <> 'part_0';
SET @pinlog_equality = CONCAT('''', LEFT(SHA2(@pinlog_weights, 256), 16), '''');
SET @pinlog_comparison = CONCAT('SELECT MIN(spelling) AS spelling FROM (?) AS spellings GROUP BY ', @pinlog_weights,
  ' HAVING COUNT(DISTINCT IF(', @pinlog_is_comparable, ', spelling, NULL)) > 1',
  ' AND COUNT(DISTINCT spelling) > GREATEST(#) AND MAX(equality = ', @pinlog_equality, ')');
SET @pinlog_keys = IF(@pinlog_has_text_key,
    CONCAT_WS(' UNION ALL ', @pinlog_keys, CONCAT(${keySelect}, @pinlog_equality, ' AS equality, ',
      @pinlog_table_index, ' AS table_index FROM ', @pinlog_sql_name)), @pinlog_keys),
  @pinlog_comparisons = IF(@pinlog_has_text_key AND LOCATE(@pinlog_comparison, @pinlog_comparisons) = 0,
    CONCAT(@pinlog_comparisons, ' UNION ALL ', @pinlog_comparison), @pinlog_comparisons);
-- Spellings are distinct keys if one unique index on the stream key holds them all.
SELECT CONCAT(@pinlog_key_counts, IF(COUNT(*) > 0, CONCAT(', SUM(table_index = ', @pinlog_table_index, ')'), '')) INTO @pinlog_key_counts
FROM (
  SELECT index_name FROM information_schema.statistics
  WHERE table_schema = @pinlog_database AND table_name = @pinlog_table AND non_unique = 0
  GROUP BY index_name HAVING SUM(LOWER(column_name) IN (${keyNames})) = COUNT(*)
) AS unique_indexes;

SELECT CONCAT(${key}, IF(COUNT(*) > 0, ', id + 0', '')) INTO @pinlog_row_id
FROM information_schema.columns
WHERE table_schema = @pinlog_database AND table_name = @pinlog_table
  AND LOWER(column_name) = 'id' AND data_type IN ('tinyint', 'smallint', 'mediumint', 'int', 'bigint');
-- A row ID that contains the primary key needs no sort to find its duplicates.
SELECT IF(MIN(LOWER(column_name) IN (${keyNames})
    OR (LOWER(column_name) = 'id' AND data_type IN ('tinyint', 'smallint', 'mediumint', 'int', 'bigint'))),
  '0', CONCAT('COUNT(*) - COUNT(DISTINCT SHA2(CONCAT_WS(''|'', ', @pinlog_row_id, '), 256))')) INTO @pinlog_duplicate_count
FROM information_schema.columns
WHERE table_schema = @pinlog_database AND table_name = @pinlog_table AND column_key = 'PRI';
SELECT COALESCE(GROUP_CONCAT(CONCAT(
  '''', REPLACE(CONVERT(column_name USING utf8mb4), '''', ''''''),
  ''', COUNT(`', REPLACE(CONVERT(column_name USING utf8mb4), '`', '``'), '`)')), '') INTO @pinlog_value_counts
FROM information_schema.columns
WHERE table_schema = @pinlog_database AND table_name = @pinlog_table AND extra NOT LIKE '%VIRTUAL%';

SELECT COALESCE(GROUP_CONCAT(CONCAT('''', REPLACE(CONVERT(column_name USING utf8mb4), '''', ''''''), '''')), '') INTO @pinlog_generated_columns
FROM information_schema.columns
WHERE table_schema = @pinlog_database AND table_name = @pinlog_table AND extra LIKE '%VIRTUAL%' AND LOWER(column_name) NOT IN (${keyNames});
SELECT CONCAT(
  'SELECT JSON_OBJECT(''rows'', COUNT(*), ''duplicateRowIds'', ', @pinlog_duplicate_count,
  ', ''values'', JSON_OBJECT(', @pinlog_value_counts, '), ''outOfRange'', JSON_OBJECT(',
  COALESCE(GROUP_CONCAT(IF(suffix IN (':float', ':time'), CONCAT(
    '''', REPLACE(CONVERT(column_name USING utf8mb4), '''', ''''''), ''', ',
    REPLACE(CONCAT('COUNT(?) - COUNT(', expression, ')'), '?', CONCAT('`', REPLACE(CONVERT(column_name USING utf8mb4), '`', '``'), '`'))),
    NULL)), ''),
  '), ''checksums'', JSON_OBJECT(',
  COALESCE(GROUP_CONCAT(IF(suffix IN (':double', ':scaled', ':row'), NULL, checksum_sql)), ''),
  '), ''floatChecksums'', JSON_OBJECT(',
  COALESCE(GROUP_CONCAT(IF(suffix IN (':double', ':scaled'), checksum_sql, NULL)), ''),
  '), ''generatedColumns'', JSON_ARRAY(', @pinlog_generated_columns, ')',
  IF(@pinlog_duplicate_count = '0', '', CONCAT(
    ', ''rowChecksum'', CAST(COALESCE(SUM(CAST(CONV(LEFT(SHA2(CONCAT_WS(''|'', ',
    CONCAT_WS(', ', @pinlog_row_id, GROUP_CONCAT(
      IF(suffix IN (':float', ':double', ':scaled') OR LOWER(column_name) IN (${unhashedNames}), NULL, row_value_sql)
      ORDER BY CAST(CONVERT(column_name USING utf8mb4) AS BINARY))),
    '), 256), 15), 16, 10) AS UNSIGNED)), 0) AS CHAR)')),
  ') INTO @pinlog_totals FROM ', @pinlog_sql_name) INTO @pinlog_query
FROM (SELECT column_name, suffix, expression, CONCAT(
  '''', REPLACE(CONVERT(column_name USING utf8mb4), '''', ''''''), suffix,
  ''', CAST(COALESCE(SUM(CAST(CONV(LEFT(SHA2(CONCAT(CONCAT_WS(''|'', ', @pinlog_row_id, '), ''|'', CONVERT(',
  REPLACE(expression, '?', CONCAT('`', REPLACE(CONVERT(column_name USING utf8mb4), '`', '``'), '`')),
  ' USING utf8mb4)), 256), 15), 16, 10) AS UNSIGNED)), 0) AS CHAR)') AS checksum_sql, CONCAT(
  'CONCAT(''', REPLACE(CONVERT(column_name USING utf8mb4), '''', ''''''), '="'', REPLACE(CONVERT(',
  REPLACE(expression, '?', CONCAT('`', REPLACE(CONVERT(column_name USING utf8mb4), '`', '``'), '`')),
  ' USING utf8mb4), ''"'', ''""''), ''"'')') AS row_value_sql
FROM information_schema.columns JOIN (
  SELECT 'tinyint,smallint,mediumint,int,bigint' AS types, '' AS suffix, '? + 0' AS expression
  UNION ALL SELECT 'char,varchar,tinytext,text,mediumtext,longtext,enum,set', '', '?'
  UNION ALL SELECT 'decimal', ':decimal', '? + 0'
  UNION ALL SELECT 'binary,varbinary,tinyblob,blob,mediumblob,longblob', ':bytes',
    'REPLACE(TO_BASE64(?), CHAR(10), '''')'
  UNION ALL SELECT 'double', ':float', 'IF(ABS(?) < 1e12, CAST(FLOOR(? * 1e6) AS SIGNED), NULL)'
  UNION ALL SELECT 'double', ':double', @pinlog_double_bits
  UNION ALL SELECT 'double', ':scaled', REPLACE(@pinlog_double_bits, '?', @pinlog_stored_double)
  UNION ALL SELECT 'double', ':row', REPLACE(@pinlog_double_bits, '?', @pinlog_stored_double)
  UNION ALL SELECT 'date,datetime,timestamp', ':time',
    'IF(CAST(? AS DATETIME(6)) BETWEEN ''1600-01-01'' AND ''9999-01-01'', NULLIF(TIMESTAMPDIFF(MICROSECOND, ''1970-01-01'', ?), 0), NULL)'
) AS encodings ON FIND_IN_SET(CONVERT(data_type USING utf8mb4), types) AND suffix <> IF(numeric_scale IS NULL, ':scaled', ':double')
  -- Above 22, 10^D is inexact, so the stored value depends on D, which the log does not show.
  AND NOT (data_type = 'double' AND COALESCE(numeric_scale, 0) > 22)
WHERE table_schema = @pinlog_database AND table_name = @pinlog_table AND extra NOT LIKE '%VIRTUAL%') AS encoded_columns;
PREPARE pinlog_statement FROM @pinlog_query;
EXECUTE pinlog_statement;
SET @pinlog_tables = CONCAT_WS(',', @pinlog_tables, CONCAT(JSON_QUOTE(${name}), ':', @pinlog_totals));
