(WITH RECURSIVE used (relation, column_name, type_oid) AS (
  SELECT attrelid, attname, atttypid FROM pg_attribute
  WHERE attrelid IN ${relations} AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
  UNION
  SELECT relation, column_name, component FROM used JOIN pg_type t ON t.oid = type_oid, LATERAL (
    VALUES (typelem), (typbasetype)
    UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
    UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
  ) components (component) WHERE component <> 0
) SELECT * FROM used)
