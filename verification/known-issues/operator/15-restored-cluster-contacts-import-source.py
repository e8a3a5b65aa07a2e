#!/usr/bin/env python3
"""A cluster that is restored from the middle of a cutover keeps logging in to the import's source.

The backup has 64 live buckets, so its first partition has both live and abandoned ones. The script counts the
calls of reopen_fences in PostgreSQL's statement log after the restore. CONTROL=1 takes the backup before the cutover.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def run_test(installation, directory):
    database = Postgres(directory, BASE_PORT + 9)
    database.run_sql(
        "CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items SELECT generate_series(1, 20), 0"
    )
    original = Cluster(installation, directory + "/original", BASE_PORT, 1).create_cluster(2)
    original.run_checked("deploy", build_jar(installation, directory, "entity", IMPORT_SOURCE))
    importer = original.start_command(
        "import", "start", database.write_import_config(directory), stdout=subprocess.DEVNULL
    )
    wait_until(lambda: len(original.list_heads()) == 20, 90, "20 imported streams")
    if not IS_CONTROL:
        original.run_checked("import", "cutover", "--buckets", 64, output_limit=100)
    original.run_checked("backup", "create", directory + "/backups")
    importer.kill()
    original.kill_nodes()

    restored = Cluster(installation, directory + "/restored", BASE_PORT + 5, 1).create_cluster(2)
    database.run_sql("ALTER SYSTEM SET log_statement = 'all'; SELECT pg_reload_conf()")
    restored.run_checked("backup", "restore", directory + "/backups")
    time.sleep(30)
    with open(database.data_directory + "/server.log") as log_file:
        call_count = log_file.read().count("reopen_fences")
    template = "%d calls in the source within 30 s of the restore"
    return template % 0, template % call_count


run_case(run_test)
