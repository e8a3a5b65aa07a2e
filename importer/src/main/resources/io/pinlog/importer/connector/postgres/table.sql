-- An AFTER trigger sees the key as the table's other triggers left it.
CREATE OR REPLACE FUNCTION ${name}.check_row_${table_index}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${body};
CREATE OR REPLACE TRIGGER ${name}_fence AFTER INSERT OR UPDATE OR DELETE ON ${table}
  FOR EACH ROW EXECUTE FUNCTION ${name}.check_row_${table_index}();
