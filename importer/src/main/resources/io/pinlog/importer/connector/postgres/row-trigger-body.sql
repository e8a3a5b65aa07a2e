
DECLARE
  old_stream_id text := ${old_stream_id};
  new_stream_id text := ${new_stream_id};
  ignored boolean;
BEGIN
  IF TG_OP <> 'INSERT' THEN
    ignored := ${name}.check_fence(old_stream_id) IS NULL;
  END IF;
  IF TG_OP <> 'DELETE' AND (new_stream_id = old_stream_id) IS NOT TRUE THEN
    ignored := ${name}.check_fence(${name}.validate_stream_id(new_stream_id)) IS NULL;
  END IF;
  RETURN NULL;
END
