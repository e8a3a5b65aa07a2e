#!/usr/bin/env python3
"""A dump from before the cutover is restored on another server after the import has completed. `import start` with
the new URL fails before it closes the fences, so both systems accept writes.

CONTROL=1 runs `import resync` instead.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "finalization", "lib"))
from standby import *


def check_fences():
    fixture = Fixture()
    cluster, primary = fixture.cluster, fixture.start_postgres()
    primary.execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, total int); INSERT INTO claims SELECT generate_series(1, 40), 0"
    )
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    arguments = ["-h", "127.0.0.1", "-U", "postgres", "-p"]
    dump = subprocess.check_output([POSTGRES_BIN + "pg_dump", *arguments, str(primary.port)])
    cluster.run_checked("import", "cutover")
    fixture.importer.wait(60)
    primary.stop_server("immediate")
    restored = Postgres(fixture.directory + "/restored", BASE_PORT + 6)
    subprocess.check_output(
        [POSTGRES_BIN + "psql", "-v", "ON_ERROR_STOP=1", *arguments, str(restored.port)], input=dump
    )
    source = '{type: postgres, url: "jdbc:postgresql://127.0.0.1:%d/postgres", user: postgres}' % restored.port
    fixture.write_configuration({"claims": "id"}, source)
    log_message(cluster.run_command("import", "resync" if IS_CONTROL else "start", fixture.configuration))
    open_count = int(restored.execute_sql("SELECT count(*) FROM pinlog_legacy.fence WHERE NOT closed")[0][0])
    for arguments in [("resync", fixture.configuration), ("resync", fixture.configuration), ("verify",)]:
        log_message(arguments[0], cluster.run_command("import", *arguments))
    return open_count == 0, "0 open fences", open_count


run_reproduction(check_fences)
