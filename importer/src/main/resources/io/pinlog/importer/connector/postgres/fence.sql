-- The first lock blocks no legacy query, and its wait is long enough to cancel an autovacuum.
SET LOCAL lock_timeout = '5s';
LOCK TABLE ${tables} IN SHARE UPDATE EXCLUSIVE MODE;
SET LOCAL lock_timeout = '250ms';
LOCK TABLE ${tables} IN ACCESS EXCLUSIVE MODE;

-- A resynchronization runs this script again, and must keep the closed fences.
CREATE SCHEMA IF NOT EXISTS ${name};
COMMENT ON SCHEMA ${name} IS ${owner};

-- Writers can lock rows of fence, so attempt numbers, which every abort updates, are kept apart.
CREATE TABLE IF NOT EXISTS ${name}.fence (bucket integer PRIMARY KEY, closed boolean NOT NULL);
CREATE TABLE IF NOT EXISTS ${name}.last_attempt (bucket integer PRIMARY KEY, attempt bigint NOT NULL);
INSERT INTO ${name}.fence SELECT generate_series(0, ${bucket_count} - 1), false
ON CONFLICT DO NOTHING;
INSERT INTO ${name}.last_attempt SELECT bucket, 0 FROM ${name}.fence ON CONFLICT DO NOTHING;

-- The shared lock lasts until the writer commits, so close_fences waits for it. The fence is read
-- in a later statement. A snapshot above READ COMMITTED may predate the closing; FOR SHARE then
-- raises a serialization failure.
CREATE OR REPLACE FUNCTION ${name}.check_fence(stream_id text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  hash bytea := sha256(convert_to(stream_id, 'UTF8'));
  stream_bucket integer := (get_byte(hash, 0) * 256 + get_byte(hash, 1)) / (65536 / ${bucket_count});
  fenced boolean;
  ignored boolean;
BEGIN
  IF stream_id IS NULL THEN
    RETURN;
  END IF;
  -- Unlike PERFORM, an assignment does not start the query executor.
  ignored := pg_advisory_xact_lock_shared(${lock_class}, stream_bucket) IS NULL;
  IF current_setting('transaction_isolation') = 'read committed' THEN
    SELECT closed INTO fenced FROM ${name}.fence WHERE bucket = stream_bucket;
  ELSE
    SELECT closed INTO fenced FROM ${name}.fence WHERE bucket = stream_bucket FOR SHARE;
  END IF;
  IF fenced IS NULL THEN
    RAISE serialization_failure USING MESSAGE = 'The snapshot predates the Pinlog fence table';
  ELSIF fenced THEN
    RAISE EXCEPTION 'Stream % is fenced for its cutover to Pinlog', stream_id
      USING ERRCODE = 'PL001', HINT = 'Send the write to Pinlog. On a final NOT_CUT_OVER, retry it here.';
  END IF;
END $$;

-- A committed row without a valid stream ID would stop the feed permanently.
CREATE OR REPLACE FUNCTION ${name}.validate_stream_id(stream_id text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF stream_id IS NULL OR octet_length(stream_id) > ${max_id_length}
      OR stream_id ~ E'[\\u0001-\\u001f\\u007f-\\u009f]' THEN
    RAISE EXCEPTION 'Expected a stream ID of at most % bytes without control characters, found %',
      ${max_id_length}, quote_nullable(stream_id) USING ERRCODE = 'PL002';
  END IF;
  RETURN stream_id;
END $$;

-- Every write to a bucket commits before the bucket's marker.
CREATE OR REPLACE FUNCTION ${name}.close_fences(buckets integer[], attempts bigint[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  FOR i IN 1..cardinality(buckets) LOOP
    PERFORM pg_advisory_xact_lock(${lock_class}, buckets[i]);
    UPDATE ${name}.last_attempt SET attempt = attempts[i]
      WHERE bucket = buckets[i] AND attempt < attempts[i];
    IF FOUND THEN
      UPDATE ${name}.fence SET closed = true WHERE bucket = buckets[i];
      PERFORM pg_logical_emit_message(true, '${name}', format('fence %s %s', buckets[i], attempts[i]));
    END IF;
  END LOOP;
END $$;

-- Storing the attempt makes a delayed close_fences for it do nothing.
CREATE OR REPLACE FUNCTION ${name}.reopen_fences(buckets integer[], attempts bigint[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  FOR i IN 1..cardinality(buckets) LOOP
    UPDATE ${name}.last_attempt SET attempt = attempts[i]
      WHERE bucket = buckets[i] AND attempt <= attempts[i];
    IF FOUND THEN
      UPDATE ${name}.fence SET closed = false WHERE bucket = buckets[i] AND closed;
    END IF;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION ${name}.reject_truncate() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE EXCEPTION 'Table % is being imported into Pinlog; use DELETE instead of TRUNCATE',
    TG_TABLE_NAME USING ERRCODE = 'PL002';
END $$;
