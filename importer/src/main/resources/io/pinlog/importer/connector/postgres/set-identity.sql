-- The feed needs whole old rows. Each table's previous replica identity is kept in the comment of
-- its trigger, where a resynchronization or another import of the table finds it.
DO $$
DECLARE
  relation regclass;
  previous text;
BEGIN
  FOR relation, previous IN
    SELECT c.oid, coalesce(
      (SELECT min(description) FROM pg_trigger other, obj_description(other.oid, 'pg_trigger') description
        WHERE other.tgrelid = c.oid AND relreplident = 'f' AND description ^@ '${identity_prefix}'),
      concat('${identity_prefix}', relreplident,
        (SELECT i.relname FROM pg_index JOIN pg_class i ON i.oid = indexrelid
          WHERE indrelid = c.oid AND indisreplident)))
    FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid WHERE tgname = '${name}_truncate'
  LOOP
    EXECUTE format('COMMENT ON TRIGGER ${name}_truncate ON %s IS %L', relation, previous);
    EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', relation);
    ${probe_writes}
  END LOOP;
END $$;
