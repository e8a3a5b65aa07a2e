-- Prints a fence marker. Run it with psql -qAt after the last write to the mapped tables.
SET standard_conforming_strings = on;
SET row_security = off;
-- Temporary functions count as writes, which default_transaction_read_only may have stopped.
-- No statement may end a transaction: the caller's may hold the locks that stop the writers.
SET transaction_read_only = off;
DO $$ BEGIN
  IF set_config('pinlog.was_read_only', current_setting('default_transaction_read_only'), false)::boolean THEN
    SET default_transaction_read_only = off;
  END IF;
END $$;

-- Matches names as the importer does. Of several tables, it prefers one in the search_path.
CREATE OR REPLACE FUNCTION pg_temp.pinlog_find_table(table_name text, mapped_names text[])
RETURNS regclass LANGUAGE plpgsql SET jit = off AS $function$
DECLARE
  relations regclass[];
BEGIN
  WITH matches AS (
    SELECT DISTINCT ON (pg_class.oid) pg_class.oid, name, is_exact
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace,
      unnest(ARRAY[concat_ws('.', current_database(), nspname, relname), concat_ws('.', nspname, relname), concat(relname)])
        WITH ORDINALITY AS spellings (spelling, ordinal),
      unnest(mapped_names) AS name,
      LATERAL (SELECT translate(name, '"`', '') = spelling) AS comparison (is_exact)
    WHERE relkind IN ('r', 'p') AND relpersistence = 'p'
      -- Only a table that table_name can match is joined with all mapped names.
      AND (strpos(translate(table_name, '"`', ''), relname) > 0
        OR strpos(lower(table_name), lower(relname COLLATE "default")) > 0)
      AND (is_exact OR lower(name) = lower(spelling COLLATE "default"))
    ORDER BY pg_class.oid, ordinal, is_exact DESC
  ), ranked_matches AS (
    SELECT oid, rank() OVER (ORDER BY pg_table_is_visible(oid) DESC, is_exact DESC) AS match_rank
    FROM matches WHERE name = table_name
  )
  SELECT array_agg(oid::regclass) INTO relations FROM ranked_matches WHERE match_rank = 1;
  IF cardinality(relations) > 1 THEN
    RAISE ambiguous_alias USING MESSAGE = format('Expected one table for the name %s, found %s', table_name, relations),
      HINT = 'Put the schema of the logged table in the search_path.';
  END IF;
  RETURN coalesce(relations[1], table_name::regclass);
END
$function$;

-- JIT would compile every expression once per partition, which can take as long as the scan.
CREATE OR REPLACE FUNCTION pg_temp.pinlog_compute_totals(relation regclass, stream_key text[], unhashed_names text[])
RETURNS jsonb LANGUAGE plpgsql SET jit = off AS $function$
DECLARE
  query text;
  totals jsonb;
BEGIN
  WITH RECURSIVE typed_columns AS (
    SELECT attname::text AS name, atttypid AS type_oid, atttypmod AS modifier, false AS is_array
    FROM pg_attribute
    WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
    UNION ALL
    SELECT name, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END,
      CASE typtype WHEN 'd' THEN typtypmod ELSE modifier END, is_array OR typtype <> 'd'
    FROM typed_columns JOIN pg_type ON oid = type_oid
    WHERE typtype = 'd' OR (NOT is_array AND typinput = 'array_in'::regproc)
  ), encoded_columns AS (
    SELECT name, is_array, NOT is_array AND typname IN ('int2', 'int4', 'int8') AS is_integer, suffix,
      NOT is_array AND suffix IN (':real', ':double') AS is_exact_float,
      CASE WHEN is_array THEN format(
        $$CASE WHEN %1$I IS NOT NULL THEN array_to_string(ARRAY(SELECT '"' || replace(%2$s COLLATE "C", '"', '""') || '"'
          FROM unnest(%1$I) WITH ORDINALITY AS elements (element, ordinal) ORDER BY ordinal), ',', 'NULL') END$$,
        name, format(expression, 'element'))
      ELSE format(expression, quote_ident(name)) END AS expression,
      -- Debezium logs these values as others. Bit 10 of a numeric's modifier is its scale's sign.
      concat_ws(' OR ', CASE WHEN is_array THEN format('array_ndims(%I) > 1', name) END,
        CASE WHEN typname = 'numeric' THEN format(CASE WHEN modifier >= 0 AND (modifier - 4) & 1024 <> 0
          THEN '%I IS NOT NULL' ELSE $$%I::text ~ 'NaN|Inf'$$ END, name) END) AS is_unloggable
    FROM typed_columns JOIN pg_type ON oid = type_oid AND typtype <> 'd',
      LATERAL (VALUES
        (typtype = 'e' OR typname IN
          ('int2', 'int4', 'int8', 'text', 'varchar', 'citext', 'uuid', 'json', 'jsonb'), '', '%s::text'),
        (typname = 'bpchar', '', 'textin(bpcharout(%s))'),
        (typname = 'bool', '', '%s::boolean::int::text'),
        (typname = 'numeric' AND modifier >= 0, ':decimal', '%s::text'),
        (typname = 'numeric' AND modifier < 0, ':decimal', 'trim_scale(%s)::text'),
        (typname = 'bytea', ':bytes', $$replace(encode(%s, 'base64'), chr(10), '')$$),
        (typname = 'float8', ':float',
          'CASE WHEN abs(%1$s) < 1e12 THEN floor(%1$s * 1e6::float8)::bigint::text END'),
        (typname IN ('float4', 'float8'), CASE typname WHEN 'float4' THEN ':real' ELSE ':double' END,
          $$(('x' || encode(float8send(abs(%1$s)::float8), 'hex'))::bit(64)::bigint
            * CASE WHEN %1$s < 0 THEN -1 ELSE 1 END)::text$$),
        (typname IN ('date', 'timestamp', 'timestamptz'), ':time',
          $$CASE WHEN %1$s BETWEEN '1600-01-01 00:00Z' AND '9999-01-01 00:00Z'
            THEN nullif((extract(epoch FROM %1$s) * 1000000)::bigint, 0)::text END$$)
      ) AS encodings (applies, suffix, expression)
    WHERE applies AND NOT (is_array AND suffix = ':float')
  ), row_id_parts AS (
    SELECT ordinal, coalesce(
      (SELECT expression FROM encoded_columns WHERE lower(name) = lower(key_column) AND NOT is_exact_float
        ORDER BY name <> key_column LIMIT 1),
      quote_ident(key_column)) AS expression
    FROM unnest(stream_key) WITH ORDINALITY AS key_columns (key_column, ordinal)
    UNION ALL
    SELECT cardinality(stream_key) + 1, expression
    FROM encoded_columns WHERE lower(name) = 'id' AND is_integer
  ), row_id AS (
    -- A binary stream key is imported in hexadecimal.
    SELECT string_agg(replace(expression, $$'base64'$$, $$'hex'$$), ', ' ORDER BY ordinal) AS parts
    FROM row_id_parts
  ), table_scan AS (
    SELECT concat(CASE WHEN relkind <> 'p' THEN 'ONLY ' END, relation) AS scan,
      -- A row ID that contains the primary key needs no sort to find its duplicates.
      EXISTS (SELECT FROM pg_constraint WHERE conrelid = relation AND contype = 'p' AND conkey <@ ARRAY(
        SELECT attnum FROM pg_attribute JOIN encoded_columns ON name = attname
        WHERE attrelid = relation AND expression IN (SELECT expression FROM row_id_parts))) AS has_unique_row_id
    FROM pg_class WHERE oid = relation
  ), checksum_template AS (
    SELECT $$coalesce(sum(('x' || left(encode(sha256(convert_to(concat_ws('|', %s) || %s, 'UTF8')), 'hex'), 15))
      ::bit(60)::bigint), 0)::text$$ AS template
  ), row_values AS (
    SELECT format($$array_to_string(ARRAY[%s]::text[], '')$$, string_agg(
      format($$%L || replace(%s COLLATE "C", '"', '""') || '"'$$, '|' || name || '="', expression), ', '
      ORDER BY name COLLATE "C")) AS text
    FROM encoded_columns WHERE suffix <> ':float' AND lower(name COLLATE "default") <> ALL (unhashed_names)
  )
  SELECT format(
    $$SELECT jsonb_build_object('rows', count(*), 'checksums', jsonb_object(ARRAY[%s]),
      'floatChecksums', jsonb_object(ARRAY[%s]::text[]), 'outOfRange', jsonb_object(ARRAY[%s]::text[]),
      'values', jsonb_object(ARRAY[%s]::text[]), 'duplicateRowIds', %s,
      'arrayChecksums', jsonb_object(ARRAY[%s]::text[]), 'unloggableValues', jsonb_object(ARRAY[%s]::text[]),
      'rowChecksum', %s) FROM %s$$,
    string_agg(checksum, ', ') FILTER (WHERE NOT is_exact_float AND NOT is_array),
    string_agg(checksum, ', ') FILTER (WHERE is_exact_float),
    string_agg(format('%L, (count(%I) - count(%s))::text', name, name, expression), ', ')
      FILTER (WHERE suffix IN (':float', ':time') AND NOT is_array),
    (SELECT string_agg(format('%L, count(%I)::text', attname, attname), ', ') FROM pg_attribute
      WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = ''),
    (SELECT CASE WHEN has_unique_row_id THEN '0' ELSE format(
      $$(SELECT count(*) - count(DISTINCT concat_ws('|', %s) COLLATE "C") FROM %s)$$, parts, scan) END
      FROM table_scan, row_id),
    string_agg(checksum, ', ') FILTER (WHERE is_array),
    string_agg(format('%L, (count(*) FILTER (WHERE %s))::text', name, is_unloggable), ', ')
      FILTER (WHERE is_unloggable <> ''),
    (SELECT CASE WHEN has_unique_row_id THEN 'NULL' ELSE format(template, parts, row_values.text) END
      FROM table_scan, row_id, checksum_template, row_values),
    (SELECT scan FROM table_scan))
  INTO query FROM encoded_columns, row_id, checksum_template,
    format('%L, ' || template, name || suffix, parts, $$'|' || $$ || expression) AS checksum;
  EXECUTE query INTO totals;
  -- A log may lack these columns, so they have no checksum. Every checksum covers the stream key.
  RETURN jsonb_strip_nulls(totals || jsonb_build_object('generatedColumns', (
    SELECT jsonb_agg(attname ORDER BY attnum) FROM pg_attribute
    WHERE attrelid = relation AND NOT attisdropped AND attgenerated <> ''
      AND lower(attname) NOT IN (SELECT lower(key_column) FROM unnest(stream_key) AS key_column))));
END
$function$;

-- Reads the keys only if one of their columns treats different spellings as equal.
CREATE OR REPLACE FUNCTION pg_temp.pinlog_find_ambiguous_key(keys_by_table jsonb)
RETURNS text LANGUAGE plpgsql SET jit = off AS $function$
DECLARE
  query text;
  ambiguous_key text;
BEGIN
  WITH RECURSIVE key_columns AS (
    SELECT DISTINCT ON (attrelid, ordinal) attrelid, ordinal, attname, attnum
    FROM jsonb_each(keys_by_table) AS mapped_tables (name, stream_key),
      jsonb_array_elements_text(stream_key) WITH ORDINALITY AS names (key_column, ordinal), pg_attribute
    WHERE attrelid = name::regclass AND lower(attname) = lower(key_column)
    ORDER BY attrelid, ordinal, attname <> key_column
  ), related_columns AS (
    SELECT ordinal, attrelid, attnum FROM key_columns
    UNION
    -- A foreign key has the equality of the column that it references.
    SELECT ordinal, confrelid, confkey[array_position(conkey, attnum)]
    FROM related_columns JOIN pg_constraint ON conrelid = attrelid AND contype = 'f' AND attnum = ANY (conkey)
  ), key_types AS (
    SELECT ordinal, atttypid, atttypmod, attcollation FROM related_columns JOIN pg_attribute USING (attrelid, attnum)
    UNION ALL
    -- A domain has the equality of its base type.
    SELECT ordinal, typbasetype, typtypmod, attcollation
    FROM key_types JOIN pg_type ON oid = atttypid AND typtype = 'd'
  ), scans AS (
    SELECT format('SELECT ARRAY[%s] AS parts FROM %s',
      string_agg(format('concat(%I) COLLATE "C"', attname), ', ' ORDER BY ordinal), attrelid::regclass) AS scan
    FROM key_columns GROUP BY attrelid
  ), comparisons AS (
    -- Each part of the key has its own equality: that of a case-insensitive column, if any table has one.
    SELECT ordinal, min(format('::%s COLLATE %s.%I',
        CASE WHEN typname = 'citext' THEN atttypid::regtype ELSE 'text' END, collnamespace::regnamespace, coalesce(collname, '')))
      FILTER (WHERE typname = 'citext' OR NOT collisdeterministic) AS conversion,
      -- char ignores trailing spaces. Columns of one length pad equal keys alike.
      bool_or(typname = 'bpchar') AND (count(DISTINCT (atttypid, atttypmod)) > 1 OR min(atttypmod) < 0) AS ignores_padding
    FROM key_types JOIN pg_type ON pg_type.oid = atttypid AND typtype <> 'd'
      LEFT JOIN pg_collation ON pg_collation.oid = attcollation
    GROUP BY ordinal
  )
  SELECT format(
    $$SELECT min(array_to_string(parts, ':')) FROM (%s) AS spellings
      GROUP BY %s HAVING count(DISTINCT array_to_string(parts, ':')) > 1 LIMIT 1$$,
    (SELECT string_agg(scan, ' UNION ALL ') FROM scans),
    string_agg(format(CASE WHEN ignores_padding THEN 'rtrim(parts[%s])%s' ELSE 'parts[%s]%s' END, ordinal, conversion), ', '))
  INTO query FROM comparisons HAVING count(conversion) > 0 OR bool_or(ignores_padding);
  IF query IS NOT NULL THEN
    EXECUTE query INTO ambiguous_key;
  END IF;
  RETURN ambiguous_key;
END
$function$;

DO $$ BEGIN
  IF current_setting('pinlog.was_read_only')::boolean THEN
    SET default_transaction_read_only = on;
  END IF;
END $$;

SELECT jsonb_build_object(
  'pinlog', 'fence',
  'cutoverId', ${cutoverId},
  'ambiguousKey', pg_temp.pinlog_find_ambiguous_key(jsonb_object_agg(relation::text, stream_key)),
  'ts_ms', (extract(epoch FROM statement_timestamp()) * 1000)::bigint,
  'tables', jsonb_object_agg(name, pg_temp.pinlog_compute_totals(relation, stream_key, unhashed_names)))
FROM (SELECT name, stream_key, unhashed_names, pg_temp.pinlog_find_table(name, array_agg(name) OVER ()) AS relation
  FROM (VALUES ${tables}) AS mapped_tables (name, stream_key, unhashed_names)) AS resolved_tables;
