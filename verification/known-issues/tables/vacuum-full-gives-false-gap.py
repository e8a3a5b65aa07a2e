#!/usr/bin/env python3
"""A statement that changes no value succeeds during an import. A later VACUUM FULL stops the import with IMPORT_GAP.

By default the statement is SET DEFAULT. MODE=statistics, MODE=grant and MODE=nullable select others. CONTROL=1 omits it."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *

STATEMENTS_BY_MODE = {
    "default": "ALTER TABLE claims ALTER amount SET DEFAULT 4",
    "statistics": "ALTER TABLE claims ALTER amount SET STATISTICS 500",
    "grant": "GRANT SELECT (amount) ON claims TO PUBLIC",
    "nullable": "ALTER TABLE claims ALTER amount DROP NOT NULL",
}


def check_import():
    fixture = Fixture()
    postgres = fixture.start_postgres()
    postgres.execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, amount int NOT NULL); INSERT INTO claims VALUES (1, 2)"
    )
    postgres.execute_sql("CREATE ROLE importer LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO importer")
    postgres.execute_sql("ALTER TABLE claims OWNER TO importer")
    source = '{type: postgres, url: "jdbc:postgresql://127.0.0.1:%d/postgres", user: importer}' % postgres.port
    fixture.write_configuration({"claims": "id"}, source)
    importer = fixture.start_importer()
    fixture.wait_until_verified()
    if not IS_CONTROL:
        postgres.execute_sql(STATEMENTS_BY_MODE[os.environ.get("MODE", "default")])
    time.sleep(12)
    fixture.wait_until_verified()
    postgres.execute_sql("VACUUM FULL claims")
    fixture.cluster.run_command("import", "cutover", timeout_seconds=60)
    exit_code = importer.wait(30)
    return exit_code == 0, "exit code 0", "exit code %d, %s" % (exit_code, fixture.read_importer_log(1))


run_reproduction(check_import)
