#!/usr/bin/env python3
"""Runs `import rollback` and `import abort --abandon` without the synchronous standby, and repeats them as documented.

MODE: failover (default), failover-without-importer, abandon-failover or return.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from standby import *

MODE = os.environ.get("MODE", "failover")


def check_fences():
    fixture, primary, standby = start_partial_cutover()
    cluster = fixture.cluster

    def run_import(*arguments):
        exit_code, output = cluster.run_command("import", *arguments, timeout_seconds=90)
        log_message("import", *arguments, "exits", exit_code, output[-500:])
        return exit_code

    if MODE == "failover-without-importer":
        fixture.importer.kill()
    standby.stop_server("fast")
    found = {"first rollback fails": run_import("rollback") == 1}
    if MODE == "abandon-failover":
        found["first abandonment fails"] = run_import("abort", "--abandon") == 1
    source = primary
    if MODE == "return":
        standby.start_server()
    else:
        primary.stop_server("immediate")
        source, standby.port = standby, primary.port
        standby.start_server()
        assert standby.run_program("pg_ctl", "-w", "promote") == 0, "pg_ctl promote: expected exit code 0"
    if MODE == "failover":
        fixture.importer.wait(90)
        log_message(fixture.read_importer_log(5))
        found["importer reopens"] = count_blocked_claims(source) == 0
    if MODE == "abandon-failover":
        found["repetition succeeds"] = run_import("abort", "--abandon") == 0
        found["schema is dropped"] = not source.execute_sql("SELECT 1 FROM pg_namespace WHERE nspname ~ 'pinlog'")
    else:
        found["repetition succeeds"] = run_import("rollback") == 0
    found["claims are writable"] = count_blocked_claims(source) == 0
    if MODE != "abandon-failover":
        if MODE != "return":
            run_import("resync", fixture.configuration)
            fixture.start_importer()
        fixture.wait_until_verified()
        found["second cutover succeeds"] = run_import("cutover") == 0
        found["states match"] = all(
            fixture.query_entity(key)["state"]["rows"]["claims/" + key]["total"] == int(total)
            for key, total in source.execute_sql("SELECT id, total FROM claims")
        )
    return all(found.values()), "every check is true", found


run_reproduction(check_fences)
