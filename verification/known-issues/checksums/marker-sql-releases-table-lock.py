#!/usr/bin/env python3
"""The operator stops the legacy writers with LOCK TABLE in an open psql transaction, and runs the marker's SQL in that
session. The SQL commits the transaction, so a later legacy write succeeds and is missing from the live workflow.

CONTROL=1 runs the SQL in a second session."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *

LOCK_NOT_AVAILABLE = "55P03"


def query_line(psql, sql):
    psql.stdin.write(sql + "\n")
    psql.stdin.flush()
    return psql.stdout.readline()


def start_psql(port):
    command = [POSTGRES_BIN + "psql", "-XqAt", "-v", "ON_ERROR_STOP=1", "-h127.0.0.1", "-p%d" % port, "-Upostgres"]
    psql = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    atexit.register(psql.kill)
    return psql


def check_cutover():
    fixture = Fixture()
    postgres = fixture.start_postgres()
    log_path = fixture.directory + "/changes.jsonl"
    postgres.execute_sql("CREATE TABLE claims (id int PRIMARY KEY, status text); INSERT INTO claims VALUES (1, 'OPEN')")
    append_change(log_path, "claims", "r", None, {"id": 1, "status": "OPEN"}, 1)
    fixture.write_configuration({"claims": "id"}, "{type: changelog, path: changes.jsonl}")
    importer = fixture.start_importer("--cutover")
    wait_until(lambda: "fence marker" in str(fixture.get_import_status().get("waitingFor")), 120, "a marker request")
    psql = start_psql(postgres.port)
    assert query_line(psql, "BEGIN; LOCK TABLE claims IN EXCLUSIVE MODE; SELECT 1;") == "1\n", "Expected a table lock"
    sql = fixture.cluster.run_checked("import", "marker-sql", fixture.configuration, "--dialect", "postgres")
    with open(log_path, "a") as file:
        file.write(query_line(start_psql(postgres.port) if IS_CONTROL else psql, sql))
    assert importer.wait(120) == 0, "Expected a cutover: " + fixture.read_importer_log()
    expected = "a legacy write that waits for the operator's lock"
    try:
        postgres.execute_sql("SET lock_timeout = '2s'; UPDATE claims SET status = 'PAID'")
    except SqlError as error:
        assert error.args[0] == LOCK_NOT_AVAILABLE, error
        return True, expected, error.args[1]
    return False, expected, "the update to PAID committed; the workflow has %s" % fixture.query_entity(1)["state"]


run_reproduction(check_cutover)
