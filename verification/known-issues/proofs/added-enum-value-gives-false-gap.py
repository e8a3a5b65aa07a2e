#!/usr/bin/env python3
"""An enum value is added and used during an import, and renamed while 16 buckets are live. After `import resync`, the
importer stops with IMPORT_GAP.

CONTROL=1 adds the value before the import starts.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *

ADD_VALUE_SQL = "ALTER TYPE status ADD VALUE 'paid'"


def check_cutover():
    fixture = Fixture()
    postgres = fixture.start_postgres()
    postgres.execute_sql(
        "CREATE TYPE status AS ENUM ('open'); CREATE TABLE claims (id int PRIMARY KEY, status status);"
        "INSERT INTO claims SELECT generate_series(1, 200), 'open'"
    )
    if IS_CONTROL:
        postgres.execute_sql(ADD_VALUE_SQL)
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    if not IS_CONTROL:
        postgres.execute_sql(ADD_VALUE_SQL)
    postgres.execute_sql("UPDATE claims SET status = 'paid'")
    fixture.cluster.run_checked("import", "cutover", "--buckets", "16")
    fixture.importer.terminate()
    fixture.importer.wait()
    for (name,) in postgres.execute_sql("SELECT quote_ident(evtname) FROM pg_event_trigger"):
        postgres.execute_sql("DROP EVENT TRIGGER " + name)
    postgres.execute_sql("ALTER TYPE status RENAME VALUE 'paid' TO 'settled'")
    fixture.cluster.run_checked("import", "resync", fixture.configuration)
    exit_code = fixture.start_importer("--cutover").wait(120)
    output = fixture.read_importer_log(1)
    assert exit_code == 0 or "IMPORT_GAP" in output, "Expected exit code 0 or IMPORT_GAP: " + output
    return exit_code == 0, "a cutover", output


run_reproduction(check_cutover)
