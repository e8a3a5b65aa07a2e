-- EXPLAIN makes PostgreSQL's own replica identity checks, and fires no trigger.
      EXECUTE format('EXPLAIN DELETE FROM ONLY %s', relation);
      EXECUTE (
        SELECT format('EXPLAIN UPDATE ONLY %s SET %I = %s', relation, attname,
          CASE attidentity WHEN 'a' THEN 'DEFAULT' ELSE quote_ident(attname) END)
        FROM pg_attribute
        WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '' LIMIT 1);
