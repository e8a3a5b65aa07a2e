#!/usr/bin/env python3
"""A promoted standby has every fence of a completed import, but lacks its cleanup. Neither `import start` nor
`import resync` removes the publication and the event triggers, which refuse DDL.

CONTROL=1 stops the standby before the cutover, so it also lacks the fences.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "finalization", "lib"))
from standby import *


def check_cleanup():
    fixture = Fixture()
    cluster, primary = fixture.cluster, fixture.start_postgres()
    primary.execute_sql("CREATE TABLE claims (id int PRIMARY KEY); INSERT INTO claims SELECT generate_series(1, 40)")
    standby = start_standby(fixture.directory + "/standby", primary)
    primary.execute_sql("ALTER SYSTEM RESET synchronous_standby_names")
    primary.execute_sql("SELECT pg_reload_conf()")
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    if not IS_CONTROL:
        cluster.start_command("import", "cutover")
        sql = "SELECT bucket FROM pinlog_legacy.fence WHERE NOT closed"
        wait_until(lambda: not standby.execute_sql(sql), 120, "0 open fences", 0.02)
    standby.stop_server("fast")
    cluster.run_checked("import", "cutover")
    fixture.importer.wait(60)
    primary.stop_server("immediate")
    standby.port, standby.settings = primary.port, ["primary_conninfo="]
    standby.start_server()
    assert standby.run_program("pg_ctl", "-w", "promote") == 0, "pg_ctl promote: expected exit code 0"
    for command in ("resync", "start"):
        log_message(command, cluster.run_command("import", command, fixture.configuration))
    try:
        standby.execute_sql("ALTER TABLE claims ADD note text")
    except SqlError as error:
        log_message(error)
    names = standby.execute_sql("SELECT evtname FROM pg_event_trigger UNION ALL SELECT pubname FROM pg_publication")
    return not names, "no event trigger and no publication", names


run_reproduction(check_cleanup)
