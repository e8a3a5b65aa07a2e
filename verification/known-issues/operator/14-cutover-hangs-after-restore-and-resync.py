#!/usr/bin/env python3
"""After a restore from the middle of a cutover, the resynchronized import never completes its cutover.

The backup has 128 live buckets, which are all those of the first of two partitions. In the restored cluster,
`import start` advises `import resync`. CONTROL=1 has 64 live buckets, so no partition has only live ones.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

# docs/backup.md leaves this to the operator.
CLEANUP_SQL = """SELECT pg_drop_replication_slot('pinlog_items'); DROP EVENT TRIGGER pinlog_items_ddl, pinlog_items_drop;
DROP PUBLICATION pinlog_items; DROP SCHEMA pinlog_items CASCADE"""


def run_test(installation, directory):
    database = Postgres(directory, BASE_PORT + 9)
    database.run_sql(
        "CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items SELECT generate_series(1, 20), 0"
    )
    original = Cluster(installation, directory + "/original", BASE_PORT, 1).create_cluster(2)
    original.run_checked("deploy", build_jar(installation, directory, "entity", IMPORT_SOURCE))
    config = database.write_import_config(directory)
    importer = original.start_command("import", "start", config, stdout=subprocess.DEVNULL)
    wait_until(lambda: len(original.list_heads()) == 20, 90, "20 imported streams")
    original.run_checked("import", "cutover", "--buckets", 64 if IS_CONTROL else 128, output_limit=100)
    original.run_checked("backup", "create", directory + "/backups")
    importer.kill()
    original.kill_nodes()

    restored = Cluster(installation, directory + "/restored", BASE_PORT + 5, 1).create_cluster(2)
    restored.run_checked("backup", "restore", directory + "/backups")
    restored.run_command("import", "start", config)
    wait_until(lambda: "DROP SCHEMA" in database.run_sql(CLEANUP_SQL), 30, "the removal of the old slot and triggers")
    exit_status, output = restored.run_command("import", "resync", config)
    if exit_status != 0:
        if "CONFLICT" not in output:
            raise RuntimeError("import resync: expected success or CONFLICT, found " + output)
        return "a refusal or a completed import", "a refusal or a completed import"
    restored.run_command("import", "start", config, "--cutover", timeout_seconds=75, output_limit=250)
    status = restored.call_checked("/v1/imports")["imports"][0]
    return "COMPLETED with 256 live buckets", "%s with %d live buckets" % (status["phase"], status["liveBucketCount"])


run_case(run_test)
