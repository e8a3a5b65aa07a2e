#!/usr/bin/env python3
"""Version 1 has the rows of a deleted stream. Version 2 sets forgetsDeletedStreams and fails on a record, so the operator
tries `projection rebuild`, and then rolls back. Version 1 now gets a rebuild that it must refuse, and keeps that error.
A JDBC projection also keeps the tables of version 2.

MODE=keyed uses keyed rows. CONTROL=1 omits `projection rebuild`."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "consumers", "lib"))
from failover import *

IS_KEYED = os.environ.get("MODE") == "keyed"
RECORD_COUNT = 20000


def check_rollback(product_directory):
    fixture = Fixture(product_directory)
    cluster = fixture.cluster
    source = KEYED_SOURCE if IS_KEYED else JDBC_SOURCE
    attributes = 'type = "payment"' + ("" if IS_KEYED else ', jdbcSecret = "reports"')
    fixture.deploy_release("first", source % attributes)
    for stream_id in ("payment/1", "payment/2"):
        fixture.append_record(stream_id)
    cluster.run_checked("projection", "wait", "report", "payment/2", 0)
    cluster.run_checked("stream", "delete", "payment/1", "--yes")
    failing_source = source.replace("add.amount());", "1 / (add.amount() - 1));").replace(
        '"all", new Total(add.amount())', '"all", new Total(1 / (add.amount() - 1))'
    )
    fixture.deploy_release("second", failing_source % (attributes + ", version = 2, forgetsDeletedStreams = true"))
    wait_until(lambda: fixture.read_partitions()[0]["error"], 60, "the error of version 2")
    if not CONTROL:
        log_message("rebuild:", cluster.run_command("projection", "rebuild", "report", timeout_seconds=40)[1][-300:])
    log_message(cluster.run_checked("rollback", fixture.get_application()))

    append_history(cluster, "payment/3", RECORD_COUNT)
    start_time = get_time()
    result = cluster.run_command("projection", "wait", "report", "payment/3", RECORD_COUNT - 1, "--timeout", 60)
    log_message("wait for %d records: %.1f s, %s" % (RECORD_COUNT, get_time() - start_time, result))
    exit_code, output = cluster.run_command("cluster", "purge", timeout_seconds=45)
    log_message("purge:", output[-600:])
    log_message("schemas:", fixture.postgres.execute_sql("SELECT nspname FROM pg_namespace WHERE nspname ~ 'build'"))
    log_message("deletion:", cluster.run_command("stream", "delete", "payment/2", "--yes"))
    partition = fixture.read_partitions()[0]
    return (
        not partition["error"] and exit_code == 0,
        "no error, and exit code 0 from the purge",
        "error %r, exit code %d" % (partition["error"], exit_code),
    )


run_reproduction(check_rollback)
