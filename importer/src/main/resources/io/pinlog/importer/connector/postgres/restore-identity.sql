DO $$
DECLARE
  relation regclass;
  previous text;
BEGIN
  FOR relation, previous IN
    SELECT tgrelid, substr(description, length('${identity_prefix}') + 1)
    FROM pg_trigger, obj_description(oid, 'pg_trigger') description
    WHERE tgname = '${name}_truncate' AND description ^@ '${identity_prefix}' ORDER BY tgrelid
  LOOP
    ${owner_check}
    -- The first lock blocks no legacy query, and its wait is long enough to cancel an autovacuum.
    SET LOCAL lock_timeout = '5s';
    EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', relation);
    SET LOCAL lock_timeout = '250ms';
    EXECUTE format('COMMENT ON TRIGGER ${name}_truncate ON %s IS NULL', relation);
    -- The owner may have chosen another identity, and another import may still need FULL.
    IF previous <> 'f' AND (SELECT relreplident = 'f' FROM pg_class WHERE oid = relation)
      AND NOT EXISTS (SELECT FROM pg_trigger JOIN pg_publication ON tgname = pubname || '_fence'
        WHERE tgrelid = relation)
    THEN BEGIN
      EXECUTE format('ALTER TABLE %s REPLICA IDENTITY %s', relation, CASE previous
        WHEN 'd' THEN 'DEFAULT' WHEN 'n' THEN 'NOTHING' WHEN 'i' THEN 'NOTHING'
        ELSE format('USING INDEX %I', substr(previous, 2)) END);
      ${probe_writes}
    EXCEPTION WHEN lock_not_available THEN
      RAISE; -- object_not_in_prerequisite_state would match it, as the name of its class.
    WHEN undefined_object OR object_not_in_prerequisite_state OR invalid_column_reference THEN
      NULL; -- The index was dropped, or a publication now needs FULL for the table to stay writable.
    END; END IF;
    COMMIT; -- No table stays locked during the wait for the next one.
  END LOOP;
END $$
