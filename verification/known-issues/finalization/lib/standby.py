"""A PostgreSQL source with a synchronous standby, and an import of which half is cut over."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "connectors", "lib"))
from importing import *

CLAIM_IDS = range(1, 41)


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


def start_partial_cutover():
    """Returns (fixture, primary, standby)."""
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
    return fixture, primary, standby
