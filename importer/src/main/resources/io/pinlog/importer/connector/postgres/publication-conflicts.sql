SELECT format('Table %s: PostgreSQL would refuse UPDATE and DELETE under REPLICA IDENTITY FULL, '
    || 'because publication %I %s', c.oid::regclass, p.pubname, reason)
FROM pg_class c, pg_publication p,
  LATERAL (SELECT c.oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(c.oid))) ancestors (oids),
  LATERAL (VALUES
    -- to_jsonb reads the catalog columns that older versions lack.
    (EXISTS (SELECT FROM pg_publication_rel r
        WHERE prpubid = p.oid AND prrelid = ANY (oids) AND to_jsonb(r) ->> 'prattrs' IS NOT NULL),
      'has a column list; publish the whole table'),
    (to_jsonb(p) ->> 'pubgencols' = 'n'
      AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 's')
      AND EXISTS (SELECT FROM pg_publication_tables t JOIN pg_namespace n ON nspname = schemaname
        JOIN pg_class member ON member.relnamespace = n.oid AND member.relname = tablename
        WHERE t.pubname = p.pubname AND member.oid = ANY (oids)),
      'omits generated columns; set its publish_generated_columns = stored')
  ) checks (failed, reason)
WHERE failed AND (pubupdate OR pubdelete) AND p.pubname <> '${name}' AND c.relkind = 'r'
  AND c.oid IN ${relations}
