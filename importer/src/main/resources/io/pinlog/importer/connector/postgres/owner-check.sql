-- The lock keeps another import from being installed until this transaction ends.
PERFORM pg_advisory_xact_lock(${lock_class}, -1);
IF EXISTS (SELECT FROM pg_namespace
  WHERE nspname = '${name}' AND obj_description(oid, 'pg_namespace') IS DISTINCT FROM ${owner})
THEN
  RAISE EXCEPTION 'Schema ${name} belongs to another import, so the source is left unchanged: expected the comment "%", found "%"',
    ${owner}, obj_description('${name}'::regnamespace, 'pg_namespace') USING ERRCODE = 'PL003';
END IF;
IF ${recorded_generation} > ${generation} THEN
  RAISE EXCEPTION 'The import was resynchronized during this command, so the source is left unchanged: expected generation ${generation}, found %',
    ${recorded_generation} USING ERRCODE = 'PL003';
END IF;
