SELECT CONCAT(${key}, IF(COUNT(*) > 0, ', id + 0', '')) INTO @pinlog_row_id
FROM information_schema.columns
WHERE table_schema = ${database} AND table_name = ${table}
  AND LOWER(column_name) = 'id' AND data_type IN ('tinyint', 'smallint', 'mediumint', 'int', 'bigint');
SELECT COALESCE(GROUP_CONCAT(CONCAT(
  '''', REPLACE(CONVERT(column_name USING utf8mb4), '''', ''''''),
  ''', COUNT(`', REPLACE(CONVERT(column_name USING utf8mb4), '`', '``'), '`)')), '') INTO @pinlog_value_counts
FROM information_schema.columns
WHERE table_schema = ${database} AND table_name = ${table} AND extra NOT LIKE '%VIRTUAL%';

SELECT CONCAT(
  'SELECT JSON_OBJECT(''rows'', COUNT(*), ''values'', JSON_OBJECT(', @pinlog_value_counts, '), ''outOfRange'', JSON_OBJECT(',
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
  ')) INTO @pinlog_totals FROM ', ${sqlName}) INTO @pinlog_query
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
WHERE table_schema = ${database} AND table_name = ${table} AND extra NOT LIKE '%VIRTUAL%';
PREPARE pinlog_statement FROM @pinlog_query;
EXECUTE pinlog_statement;
SET @pinlog_tables = CONCAT_WS(',', @pinlog_tables, CONCAT(JSON_QUOTE(${name}), ':', @pinlog_totals));
