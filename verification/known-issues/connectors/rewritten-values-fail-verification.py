#!/usr/bin/env python3
"""DDL rewrites a column while 16 buckets are live. After `import resync`, the importer stops with IMPORT_GAP.

CONTROL=1 rewrites it with the same values.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def check_cutover():
    fixture = Fixture()
    fixture.start_postgres().execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, status text);"
        "INSERT INTO claims SELECT generate_series(1, 200), 'open'"
    )
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    fixture.cluster.run_checked("import", "cutover", "--buckets", "16")
    fixture.importer.kill()
    fixture.importer.wait()
    for (name,) in fixture.postgres.execute_sql("SELECT quote_ident(evtname) FROM pg_event_trigger"):
        fixture.postgres.execute_sql("DROP EVENT TRIGGER " + name)
    fixture.postgres.execute_sql(
        "ALTER TABLE claims ALTER status TYPE text USING '%s'" % ("open" if IS_CONTROL else "new")
    )
    fixture.cluster.run_checked("import", "resync", fixture.configuration)
    exit_code = fixture.start_importer("--cutover").wait(120)
    output = fixture.read_importer_log(1)
    assert exit_code == 0 or "IMPORT_GAP" in output, "Expected exit code 0 or IMPORT_GAP: " + output
    return exit_code == 0, "a cutover", output


run_reproduction(check_cutover)
