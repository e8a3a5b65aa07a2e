-- The cluster stores nothing above this mark, so a lower one reveals a restored server.
CREATE TABLE IF NOT EXISTS ${name}.high_water_mark (
  singleton boolean PRIMARY KEY, lsn bigint NOT NULL, transaction_id bigint NOT NULL);
INSERT INTO ${name}.high_water_mark VALUES (true, 0, 0) ON CONFLICT DO NOTHING;
-- A dump of another server can hold a mark that this server has not reached.
UPDATE ${name}.high_water_mark SET lsn = least(lsn, pg_current_wal_lsn() - '0/0'),
  transaction_id = least(transaction_id, pg_current_xact_id()::text::bigint);

-- The catalog entries that determine the rows' values, and that change without a trace in the feed.
CREATE TABLE IF NOT EXISTS ${name}.definition (
  id text PRIMARY KEY, description text NOT NULL, version text NOT NULL);

-- Records new entries, such as an added enum value. Returns a changed or missing entry, or NULL.
CREATE OR REPLACE FUNCTION ${name}.find_changed_definition() RETURNS text
LANGUAGE sql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET jit = off AS $$
  WITH mapped AS (SELECT oid, tgrelid FROM pg_trigger WHERE tgname = '${name}_fence'),
  types AS (SELECT DISTINCT type_oid FROM ${column_types} column_types),
  actual (id, description, version) AS (
    SELECT format('column %s %s', attrelid, attnum),
      format('Column %I of table %s', attname, attrelid::regclass), attname::text COLLATE "default"
    FROM mapped JOIN pg_attribute ON attrelid = tgrelid
    WHERE attnum > 0 AND NOT attisdropped AND attgenerated = ''
    UNION ALL -- A partition that is detached and attached again gets a new trigger.
    SELECT format('table %s', tgrelid), format('Table or partition %s', tgrelid::regclass),
      concat(mapped.oid, relpersistence, (SELECT count(*) FROM pg_inherits WHERE inhparent = tgrelid))
    FROM mapped JOIN pg_class ON pg_class.oid = tgrelid
    UNION ALL -- xmin also reveals a value that got its old label back.
    SELECT format('enum %s', oid), format('Value %L of enum %s', enumlabel, enumtypid::regtype), xmin::text
    FROM pg_enum WHERE enumtypid IN (TABLE types)
    UNION ALL
    SELECT format('composite %s', t.oid), format('Composite type %s', t.oid::regtype),
      ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 ORDER BY attnum)::text
    FROM pg_type t WHERE typtype = 'c' AND t.oid IN (TABLE types)
    UNION ALL
    SELECT format('regconfig %s', oid), format('Text search configuration %s', oid::regconfig),
      oid::regconfig::text
    FROM pg_ts_config WHERE 'regconfig'::regtype::oid IN (TABLE types)),
  added AS (INSERT INTO ${name}.definition TABLE actual ON CONFLICT DO NOTHING)
  SELECT min(expected.description) FROM ${name}.definition expected LEFT JOIN actual USING (id)
  WHERE actual.version IS DISTINCT FROM expected.version
$$;
DELETE FROM ${name}.definition;
SELECT ${name}.find_changed_definition();
