#!/usr/bin/env python3
"""A standby that lacks the cutover is promoted after the import has completed. It accepts legacy writes.

CONTROL=1 runs `import resync` before them.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "finalization", "lib"))
from standby import *


def check_fences():
    fixture = Fixture()
    cluster, primary = fixture.cluster, fixture.start_postgres()
    primary.execute_sql("CREATE TABLE claims (id int PRIMARY KEY, total int); INSERT INTO claims VALUES (1, 0)")
    standby = start_standby(fixture.directory + "/standby", primary)
    primary.execute_sql("ALTER SYSTEM RESET synchronous_standby_names")
    primary.execute_sql("SELECT pg_reload_conf()")
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    wait_until(lambda: standby.execute_sql("SELECT pubname FROM pg_publication"), 60, "a replicated publication")
    standby.stop_server("fast")
    cluster.run_checked("import", "cutover")
    fixture.importer.wait(60)
    primary.stop_server("immediate")
    standby.port, standby.settings = primary.port, ["primary_conninfo="]
    standby.start_server()
    assert standby.run_program("pg_ctl", "-w", "promote") == 0, "pg_ctl promote: expected exit code 0"
    if IS_CONTROL:
        cluster.run_checked("import", "resync", fixture.configuration)
    try:
        standby.execute_sql("UPDATE claims SET total = 1")
        outcome = "a committed update"
    except SqlError as error:
        outcome = error.args[0]
    return outcome == "PL001", "SQLSTATE PL001", outcome


run_reproduction(check_fences)
