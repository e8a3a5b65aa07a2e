#!/usr/bin/env python3
"""A standby lacks an enum value that was added before a resynchronization, and the fences of the live buckets. After
its promotion, it accepts updates of the enum column. The import completes as verified, with the old values.

CONTROL=1 adds no enum value.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "finalization", "lib"))
from standby import *


def check_cutover():
    fixture = Fixture()
    cluster, primary = fixture.cluster, fixture.start_postgres()
    primary.execute_sql(
        "CREATE TYPE status AS ENUM ('open', 'paid'); CREATE TABLE claims (id int PRIMARY KEY, status status);"
        "INSERT INTO claims SELECT generate_series(1, %d), 'open'" % len(CLAIM_IDS)
    )
    standby = start_standby(fixture.directory + "/standby", primary)
    primary.execute_sql("ALTER SYSTEM RESET synchronous_standby_names")
    primary.execute_sql("SELECT pg_reload_conf()")
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    standby.stop_server("fast")
    if not IS_CONTROL:
        primary.execute_sql("ALTER TYPE status ADD VALUE 'disputed'")
    cluster.run_checked("import", "resync", fixture.configuration)
    fixture.importer.wait(60)
    fixture.start_importer()
    fixture.wait_until_verified()
    cluster.run_checked("import", "cutover", "--buckets", 128)
    fixture.importer.terminate()
    fixture.importer.wait()
    primary.stop_server("immediate")
    standby.port, standby.settings = primary.port, ["primary_conninfo="]
    standby.start_server()
    assert standby.run_program("pg_ctl", "-w", "promote") == 0, "pg_ctl promote: expected exit code 0"
    standby.execute_sql("UPDATE claims SET status = 'paid'")
    cluster.run_checked("import", "resync", fixture.configuration)
    if fixture.start_importer("--cutover").wait(120) != 0:
        assert "IMPORT_GAP" in fixture.read_importer_log(1), "Expected IMPORT_GAP: " + fixture.read_importer_log()
        return True, "IMPORT_GAP", fixture.read_importer_log(1)
    stale_count = sum("open" in str(fixture.query_entity(claim_id)["state"]) for claim_id in CLAIM_IDS)
    log_message("verify", cluster.run_command("import", "verify"))
    return stale_count == 0, "IMPORT_GAP", "%d stale workflows; %s" % (stale_count, fixture.read_importer_log(1))


run_reproduction(check_cutover)
