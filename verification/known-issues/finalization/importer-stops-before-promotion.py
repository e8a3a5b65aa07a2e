#!/usr/bin/env python3
"""During a failover, the source's address reaches the standby 5 s before its promotion. The importer stops with
INVALID_ARGUMENT instead of IMPORT_GAP, so it does not reopen the fences of a rollback that the standby lacks.

CONTROL=1 promotes the standby before it takes the address."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from standby import *


def promote_standby(standby):
    assert standby.run_program("pg_ctl", "-w", "promote") == 0, "pg_ctl promote: expected exit code 0"


def check_fences():
    fixture, primary, standby = start_partial_cutover()
    standby.stop_server("fast")
    log_message("import rollback:", *fixture.cluster.run_command("import", "rollback", timeout_seconds=60))
    primary.stop_server("immediate")
    if IS_CONTROL:
        standby.start_server()
        promote_standby(standby)
        standby.stop_server("fast")
    standby.port = primary.port
    standby.start_server()
    if not IS_CONTROL:
        time.sleep(5)
        promote_standby(standby)
    fixture.importer.wait(90)
    message, blocked_count = fixture.read_importer_log(2), count_blocked_claims(standby)
    return (
        "IMPORT_GAP" in message and blocked_count == 0,
        "IMPORT_GAP, and every claim writable in one system",
        "%d of %d claims get PL001 and NOT_CUT_OVER, after %s" % (blocked_count, len(CLAIM_IDS), message),
    )


run_reproduction(check_fences)
