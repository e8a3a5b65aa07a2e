#!/usr/bin/env python3
"""Cuts half of a PostgreSQL import over, disturbs it, resynchronizes and completes it, and compares every workflow.
MODE=quarantine bypasses the fence and rolls back; MODE=column adds a column; MODE=both adds one and rolls back later.
NODE_INSTALLATION runs the node and the first importer of another release."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from change_log import *

MODE = os.environ.get("MODE", "quarantine")


def check_import():
    candidate = os.path.abspath(sys.argv[1])
    sys.argv[1] = os.environ.get("NODE_INSTALLATION", candidate)
    fixture = Fixture()
    cluster, postgres = fixture.cluster, fixture.start_postgres()

    def run_import(*arguments):
        exit_code, output = cluster.run_command("import", *arguments, timeout_seconds=60)
        log_message(arguments[0], exit_code, output[-400:])

    def restart_importer():
        fixture.importer.kill()
        run_import("resync", fixture.configuration)
        fixture.start_importer()
        time.sleep(3)
        fixture.wait_until_verified()

    postgres.execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, total int, note text, price numeric, ratio float8, document jsonb);"
        "INSERT INTO claims SELECT n, 0, 'é' || n, 1.50, 1e-7 * n, '{\"a\": 1.10}' FROM generate_series(1, 200) n"
    )
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    postgres.execute_sql("UPDATE claims SET total = 1; DELETE FROM claims WHERE id % 20 = 0")
    run_import("cutover", "--buckets", 128)
    cluster.launcher = candidate + "/bin/pinlog"
    for (name,) in postgres.execute_sql("SELECT evtname FROM pg_event_trigger"):
        postgres.execute_sql("DROP EVENT TRIGGER " + name)
    if MODE == "quarantine":
        triggers = postgres.execute_sql("SELECT tgname FROM pg_trigger WHERE tgenabled = 'A'")
        postgres.execute_sql(
            "BEGIN; ALTER TABLE claims DISABLE TRIGGER USER; UPDATE claims SET total = 2;"
            "DELETE FROM claims WHERE id % 7 = 0; INSERT INTO claims (id) SELECT generate_series(300, 320);"
            + "".join("ALTER TABLE claims ENABLE ALWAYS TRIGGER %s;" % name for (name,) in triggers)
            + "COMMIT"
        )
        time.sleep(5)
        log_message(fixture.get_import_status(), fixture.read_importer_log(1))
        run_import("rollback")
    else:
        postgres.execute_sql("ALTER TABLE claims ADD COLUMN region text DEFAULT 'north'")
    restart_importer()
    if MODE == "both":
        run_import("rollback")
        time.sleep(3)
        log_message(fixture.importer.poll(), fixture.read_importer_log(1))
        restart_importer()
    run_import("cutover")
    exit_code = fixture.importer.wait(60)
    run_import("verify")
    rows = {int(key): total for key, total in postgres.execute_sql("SELECT id, total FROM claims")}
    failures = []
    for key in [*range(1, 201), *range(300, 321)]:
        workflow = fixture.query_entity(key)
        found = [row["total"] for row in workflow.get("state", {}).get("rows", {}).values()]
        expected = [rows[key] and int(rows[key])] if key in rows else []
        signal = cluster.send_signal("entity/legacy:%d" % key, "touch", "Touch", {"close": False})
        if found != expected or signal[0] != 200:
            failures.append((key, workflow, signal))
    status = fixture.get_import_status()
    return (
        exit_code == 0 and not failures and status["verified"],
        "current rows",
        (exit_code, len(failures), failures[:3], status),
    )


run_reproduction(check_import)
