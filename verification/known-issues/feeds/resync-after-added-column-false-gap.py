#!/usr/bin/env python3
"""A column is added to a mapped table after a partial cutover. The documented remedy, import resync, no longer works:
the live buckets are compared with rows that now have one more column, and every importer stops with IMPORT_GAP.

CONTROL=1 resynchronizes without adding the column."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "import", "lib"))
from importing import *


def reproduce():
    fixture = Fixture()
    cluster, postgres = fixture.cluster, fixture.start_postgres()
    postgres.execute_sql(
        "CREATE ROLE legacy LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO legacy;"
        "CREATE TABLE claims (id int PRIMARY KEY, status text); ALTER TABLE claims OWNER TO legacy;"
        "INSERT INTO claims SELECT generate_series(1, 500), 'OPEN'"
    )
    source = '{type: postgres, url: "jdbc:postgresql://127.0.0.1:%d/postgres", user: legacy}' % postgres.port
    fixture.write_configuration({"claims": "id"}, source)
    importer = fixture.start_importer()
    fixture.wait_until_verified()
    cluster.run_checked("import", "cutover", "--buckets", 16)
    signal_body = {"requestId": "touch", "type": "Touch", "schemaVersion": 1, "data": {"close": False}}
    assert any(
        send_request(BASE_PORT, "/v1/workflows/entity/legacy:%d/signals" % key, signal_body)[0] == 200
        for key in range(1, 501)
    ), "Expected a live workflow"
    if IS_CONTROL:
        importer.kill()
    else:
        postgres.execute_sql("ALTER TABLE claims ADD COLUMN note text")
    importer.wait(90)
    log_message("First importer:", fixture.read_importer_log(1))
    cluster.run_checked("import", "resync", fixture.configuration)
    exit_code = fixture.start_importer("--cutover").wait(120)
    if exit_code != 0:
        log_message("import rollback:", cluster.run_command("import", "rollback"))
    return (
        exit_code == 0,
        "the import completes, because no change was lost and no write bypassed a fence",
        "exit code %d: %s" % (exit_code, fixture.read_importer_log(1)),
    )


run_reproduction(reproduce)
