CREATE OR REPLACE TRIGGER ${name}_truncate BEFORE TRUNCATE ON ${relation}
  EXECUTE FUNCTION ${name}.reject_truncate();
ALTER TABLE ${relation}
  ENABLE ALWAYS TRIGGER ${name}_fence, ENABLE ALWAYS TRIGGER ${name}_truncate;
