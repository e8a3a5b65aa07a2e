#!/usr/bin/env python3
"""PostgreSQL is restored from a disk snapshot that precedes a partial cutover, and takes writes for the live buckets.
The importer detects them, but cannot recover them, because a workflow has appended.

CONTROL=1 resynchronizes before the writes, which the fence then refuses."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *

ROW_COUNT = 40


def check_recovery():
    fixture = Fixture()
    cluster, postgres = fixture.cluster, fixture.start_postgres()
    postgres.execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, revision int);"
        "INSERT INTO claims SELECT generate_series(1, %d), 0" % ROW_COUNT
    )
    fixture.write_configuration({"claims": "id"})
    importer = fixture.start_importer()
    fixture.wait_until_verified()
    postgres.stop_server("fast")
    subprocess.run(["cp", "-a", postgres.directory + "/data", postgres.directory + "/snapshot"], check=True)
    postgres.start_server()
    cluster.run_checked("import", "cutover", "--buckets", 128)
    for row_id in range(1, ROW_COUNT + 1):
        try:
            postgres.execute_sql("BEGIN; UPDATE claims SET revision = 1 WHERE id = %d; ROLLBACK" % row_id)
        except SqlError as error:
            assert error.args[0] == "PL001", error
            cluster.run_checked("workflow", "signal", "entity/legacy:%d" % row_id, "Touch", '{"close":false}')
            break
    postgres.stop_server("immediate")
    shutil.rmtree(postgres.directory + "/data")
    os.rename(postgres.directory + "/snapshot", postgres.directory + "/data")
    postgres.start_server()
    importer.wait(120)
    if IS_CONTROL:
        cluster.run_checked("import", "resync", fixture.configuration)
    committed_ids = []
    for row_id in range(1, ROW_COUNT + 1):
        try:
            postgres.execute_sql("UPDATE claims SET revision = 1 WHERE id = %d" % row_id)
            committed_ids.append(row_id)
        except SqlError as error:
            assert error.args[0] == "PL001", error
    if not IS_CONTROL:
        cluster.run_checked("import", "resync", fixture.configuration)
    if fixture.start_importer("--cutover").wait(120) != 0:
        assert "IMPORT_GAP" in fixture.read_importer_log(), fixture.read_importer_log()
        for action in ("rollback", "resync"):
            log_message(action, cluster.run_command("import", action, fixture.configuration))
        fixture.start_importer("--cutover").wait(120)
    missing_count = sum(
        fixture.query_entity(row_id)["state"]["rows"]["claims/%d" % row_id]["revision"] != 1 for row_id in committed_ids
    )
    found = "%d of %d committed updates are missing" % (missing_count, len(committed_ids))
    return missing_count == 0, "every committed update in its stream", found


run_reproduction(check_recovery)
