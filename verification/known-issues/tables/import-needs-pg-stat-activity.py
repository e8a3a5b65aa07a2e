#!/usr/bin/env python3
"""The source has revoked SELECT on pg_stat_activity from PUBLIC, and has no standby. A role with every documented
privilege passes `import check`. `import start` installs the slot and the triggers, and then fails.

CONTROL=1 omits the REVOKE."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *


def check_import():
    fixture = Fixture()
    postgres = fixture.start_postgres()
    postgres.execute_sql(
        """CREATE ROLE importer LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO importer;
        CREATE TABLE claims (id int PRIMARY KEY); INSERT INTO claims VALUES (1); ALTER TABLE claims OWNER TO importer"""
    )
    if not IS_CONTROL:
        postgres.execute_sql("REVOKE SELECT ON pg_stat_activity FROM PUBLIC")
    source = '{type: postgres, url: "jdbc:postgresql://127.0.0.1:%d/postgres", user: importer}' % postgres.port
    fixture.write_configuration({"claims": "id"}, source)
    fixture.cluster.run_checked("import", "check", fixture.configuration)
    exit_code = fixture.start_importer("--cutover").wait(120)
    slots = postgres.execute_sql("SELECT slot_name FROM pg_replication_slots")
    return (
        exit_code == 0,
        "exit code 0",
        "exit code %d, slots %s, %s" % (exit_code, slots, fixture.read_importer_log(1)),
    )


run_reproduction(check_import)
