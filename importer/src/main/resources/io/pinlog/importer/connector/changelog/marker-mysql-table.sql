-- The name matches in any letter case, as in the importer.
SET @pinlog_database = ${database}, @pinlog_table = ${table};
SELECT table_schema, table_name INTO @pinlog_database, @pinlog_table FROM information_schema.tables
WHERE CAST(LOWER(table_schema) AS BINARY) = CAST(LOWER(${database}) AS BINARY)
  AND CAST(LOWER(table_name) AS BINARY) = CAST(LOWER(${table}) AS BINARY)
ORDER BY CAST(table_schema AS BINARY) = ${database} DESC, CAST(table_name AS BINARY) = ${table} DESC LIMIT 1;
SET @pinlog_sql_name = CONCAT('`', REPLACE(CONVERT(@pinlog_database USING utf8mb4), '`', '``'),
  '`.`', REPLACE(CONVERT(@pinlog_table USING utf8mb4), '`', '``'), '`');
SET @pinlog_keys = CONCAT_WS(' UNION ALL ', @pinlog_keys, CONCAT(${keySelect}, @pinlog_sql_name, ${keyCondition}));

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

SELECT CONCAT(
  'SELECT JSON_OBJECT(''rows'', COUNT(*), ''duplicateRowIds'', ', @pinlog_duplicate_count,
  ', ''values'', JSON_OBJECT(', @pinlog_value_counts, '), ''outOfRange'', JSON_OBJECT(',
  COALESCE(GROUP_CONCAT(IF(suffix IN (':float', ':time'), CONCAT(
    '''', REPLACE(CONVERT(column_name USING utf8mb4), '''', ''''''), ''', ',
    REPLACE(CONCAT('COUNT(?) - COUNT(', expression, ')'), '?', CONCAT('`', REPLACE(CONVERT(column_name USING utf8mb4), '`', '``'), '`'))),
    NULL)), ''),
  '), ''checksums'', JSON_OBJECT(',
  COALESCE(GROUP_CONCAT(CONCAT(
    '''', REPLACE(CONVERT(column_name USING utf8mb4), '''', ''''''), suffix,
    ''', CAST(COALESCE(SUM(CAST(CONV(LEFT(SHA2(CONCAT(CONCAT_WS(''|'', ', @pinlog_row_id, '), ''|'', CONVERT(',
    REPLACE(expression, '?', CONCAT('`', REPLACE(CONVERT(column_name USING utf8mb4), '`', '``'), '`')),
    ' USING utf8mb4)), 256), 15), 16, 10) AS UNSIGNED)), 0) AS CHAR)')), ''),
  ')) INTO @pinlog_totals FROM ', @pinlog_sql_name) INTO @pinlog_query
FROM information_schema.columns JOIN (
  SELECT 'tinyint,smallint,mediumint,int,bigint' AS types, '' AS suffix, '? + 0' AS expression
  UNION ALL SELECT 'char,varchar,tinytext,text,mediumtext,longtext,enum,set', '', '?'
  UNION ALL SELECT 'decimal', ':decimal', '? + 0'
  UNION ALL SELECT 'binary,varbinary,tinyblob,blob,mediumblob,longblob', ':bytes',
    'REPLACE(TO_BASE64(?), CHAR(10), '''')'
  UNION ALL SELECT 'double', ':float', 'IF(ABS(?) < 1e12, CAST(FLOOR(? * 1e6) AS SIGNED), NULL)'
  UNION ALL SELECT 'date,datetime,timestamp', ':time',
    'IF(CAST(? AS DATETIME(6)) BETWEEN ''1600-01-01'' AND ''9999-01-01'', NULLIF(TIMESTAMPDIFF(MICROSECOND, ''1970-01-01'', ?), 0), NULL)'
) AS encodings ON FIND_IN_SET(CONVERT(data_type USING utf8mb4), types)
WHERE table_schema = @pinlog_database AND table_name = @pinlog_table AND extra NOT LIKE '%VIRTUAL%';
PREPARE pinlog_statement FROM @pinlog_query;
EXECUTE pinlog_statement;
SET @pinlog_tables = CONCAT_WS(',', @pinlog_tables, CONCAT(JSON_QUOTE(${name}), ':', @pinlog_totals));
