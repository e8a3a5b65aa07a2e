-- DDL can change rows without a trace in the feed.
CREATE OR REPLACE FUNCTION ${name}.reject_ddl() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  object_name text;
BEGIN
  IF TG_EVENT = 'sql_drop' THEN
    SELECT object_identity INTO object_name FROM pg_event_trigger_dropped_objects()
      WHERE (object_type = 'trigger' AND address_names[3] IN ('${name}_fence', '${name}_truncate'))
        OR (object_type = 'publication relation' AND address_args[1] = '${name}');
  ELSE
    SELECT object_identity INTO object_name FROM pg_event_trigger_ddl_commands()
      WHERE (object_type = 'publication' AND object_identity = '${name}')
        OR (classid = 'pg_class'::regclass AND command_tag <> 'COMMENT'
          AND objid IN (SELECT tgrelid FROM pg_trigger WHERE tgname = '${name}_fence'));
  END IF;
  IF FOUND THEN
    RAISE EXCEPTION '% on % is blocked until the import into Pinlog ends', TG_TAG, object_name
      USING ERRCODE = 'PL002';
  END IF;
END $$;
CREATE EVENT TRIGGER ${name}_ddl ON ddl_command_end EXECUTE FUNCTION ${name}.reject_ddl();
CREATE EVENT TRIGGER ${name}_drop ON sql_drop EXECUTE FUNCTION ${name}.reject_ddl();
ALTER EVENT TRIGGER ${name}_ddl ENABLE ALWAYS;
ALTER EVENT TRIGGER ${name}_drop ENABLE ALWAYS;
