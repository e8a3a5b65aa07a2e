#!/usr/bin/env python3
"""`import rollback` succeeds while the source's synchronous standby is down. After a failover to that standby, the fences
are closed again, so neither PostgreSQL nor Pinlog accepts the writes of the rolled-back buckets.

CONTROL=1 stops the standby only after the rollback."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *

CLAIM_IDS = range(1, 41)
EXPECTED = "a refused rollback, or every claim writable in one system"


def start_standby(directory, primary):
    standby = Postgres(directory, BASE_PORT + 6)
    standby.stop_server("immediate")
    shutil.rmtree(directory + "/data")
    arguments = ["-h", "127.0.0.1", "-p", str(primary.port), "-U", "postgres", "-R", "-c", "fast", "--no-sync"]
    assert standby.run_program("pg_basebackup", *arguments) == 0, "pg_basebackup: expected exit code 0"
    standby.start_server()
    primary.execute_sql("ALTER SYSTEM SET synchronous_standby_names = 'walreceiver'")
    primary.execute_sql("SELECT pg_reload_conf()")
    sql = "SELECT pid FROM pg_stat_replication WHERE sync_state = 'sync'"
    wait_until(lambda: primary.execute_sql(sql), 60, "a synchronous standby")
    return standby


def count_blocked_claims(postgres):
    blocked_count = 0
    for claim_id in CLAIM_IDS:
        try:
            postgres.execute_sql("UPDATE claims SET total = total + 1 WHERE id = %d" % claim_id)
        except SqlError as error:
            assert error.args[0] == "PL001", error
            body = {"requestId": "r1", "type": "Touch", "schemaVersion": 1, "data": {"close": False}}
            response = send_request(BASE_PORT, "/v1/workflows/entity/legacy:%d/signals" % claim_id, body)[1]
            blocked_count += response.get("code") == "NOT_CUT_OVER"
    return blocked_count


def check_fences():
    fixture = Fixture()
    cluster, primary = fixture.cluster, fixture.start_postgres()
    primary.execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, total int);"
        "INSERT INTO claims SELECT n, 0 FROM generate_series(1, %d) n" % len(CLAIM_IDS)
    )
    standby = start_standby(fixture.directory + "/standby", primary)
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    cluster.run_checked("import", "cutover", "--buckets", 128)
    if not IS_CONTROL:
        standby.stop_server("fast")
    exit_code, output = cluster.run_command("import", "rollback", timeout_seconds=60)
    log_message("import rollback:", exit_code, output)
    if exit_code != 0:
        return not IS_CONTROL, EXPECTED, output
    if IS_CONTROL:
        primary.execute_sql("UPDATE claims SET total = 1")  # Waits until the standby has the earlier WAL.
        standby.stop_server("fast")
    primary.stop_server("immediate")
    standby.port = primary.port
    standby.start_server()
    assert standby.run_program("pg_ctl", "-w", "promote") == 0, "pg_ctl promote: expected exit code 0"
    time.sleep(10)
    blocked_count = count_blocked_claims(standby)
    if blocked_count > 0:
        for arguments in (["rollback"], ["abort"], ["resync", fixture.configuration]):
            exit_code = cluster.run_command("import", *arguments, timeout_seconds=60)[0]
            log_message("import", arguments[0], "exits", exit_code, "blocked:", count_blocked_claims(standby))
        fixture.start_importer()
        time.sleep(15)
        log_message("import start, blocked:", count_blocked_claims(standby))
    return blocked_count == 0, EXPECTED, "%d of %d get PL001 and NOT_CUT_OVER" % (blocked_count, len(CLAIM_IDS))


run_reproduction(check_fences)
