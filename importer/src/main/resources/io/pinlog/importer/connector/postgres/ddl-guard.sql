-- DDL can change rows without a trace in the feed.
CREATE OR REPLACE FUNCTION ${name}.reject_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  object_name text;
  conflict_message text;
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
  IF NOT FOUND AND TG_TAG IN ('ALTER TYPE', 'ALTER TEXT SEARCH CONFIGURATION') THEN
    object_name := ${name}.find_changed_definition();
  END IF;
  IF object_name IS NOT NULL THEN
    RAISE EXCEPTION '% on % is blocked until the import into Pinlog ends', TG_TAG, object_name
      USING ERRCODE = 'PL002';
  END IF;
  IF TG_TAG IN ('CREATE PUBLICATION', 'ALTER PUBLICATION') THEN
    FOR conflict_message IN ${publication_conflicts} LOOP
      RAISE EXCEPTION USING MESSAGE = conflict_message, ERRCODE = 'PL002';
    END LOOP;
  END IF;
END $$;
CREATE EVENT TRIGGER ${name}_ddl ON ddl_command_end EXECUTE FUNCTION ${name}.reject_ddl();
CREATE EVENT TRIGGER ${name}_drop ON sql_drop EXECUTE FUNCTION ${name}.reject_ddl();
ALTER EVENT TRIGGER ${name}_ddl ENABLE ALWAYS;
ALTER EVENT TRIGGER ${name}_drop ENABLE ALWAYS;
