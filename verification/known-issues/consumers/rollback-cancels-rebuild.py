#!/usr/bin/env python3
"""A projector is fixed under the same version. While projection rebuild runs, version 2 is deployed and rolled back.
The command reports success, and the faulty rows stay. CONTROL=1 deploys and rolls back a JAR with version 1.
MODE=keyed uses keyed rows instead of PostgreSQL."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from failover import *

RECORD_COUNT = 60000
IS_KEYED = os.environ.get("MODE") == "keyed"
ATTRIBUTES = 'type = "payment", version = %d' + ("" if IS_KEYED else ', jdbcSecret = "reports"')
KEYED_STATEMENT = 'rows.mergeRow("all", new Total(add.amount()));'
# The loop stands in for a longer history.
DELAY_STATEMENT = """long hash = 1;
    for (int index = 0; index < 150000; index++) hash = hash * 6364136223846793005L + index;
    if (hash != 0) """
if IS_KEYED:
    FAULTY_SOURCE = KEYED_SOURCE.replace(KEYED_STATEMENT, KEYED_STATEMENT.replace("add.", "-add."))
    FIXED_SOURCE = KEYED_SOURCE.replace(KEYED_STATEMENT, DELAY_STATEMENT + KEYED_STATEMENT)
else:
    FAULTY_SOURCE = JDBC_SOURCE.replace("streamId(), add.amount()", "streamId(), -add.amount()")
    FIXED_SOURCE = SLOW_SOURCE


def check_rebuild(product_directory):
    fixture = Fixture(product_directory)
    cluster = fixture.cluster
    next_jar = fixture.build_release("next", FIXED_SOURCE % (ATTRIBUTES % (1 if CONTROL else 2)) + "class Unused {}")
    fixture.deploy_release("faulty", FAULTY_SOURCE % (ATTRIBUTES % 1))
    append_history(cluster, "payment/1", RECORD_COUNT)
    cluster.run_checked("projection", "wait", "report", "payment/1", RECORD_COUNT - 1, "--timeout", 100)
    fixture.deploy_release("fixed", FIXED_SOURCE % (ATTRIBUTES % 1))
    command = cluster.start_command("projection", "rebuild", "report")
    first_line = command.stdout.readline()
    assert first_line.startswith("Rebuilding"), "Expected the rebuild's progress, found " + first_line
    cluster.run_checked("deploy", next_jar)
    time.sleep(3)
    assert command.poll() is None, "Expected a running rebuild"
    cluster.run_checked("rollback", fixture.get_application())
    exit_code, last_line = command.wait(200), command.stdout.read().splitlines()[-1]
    time.sleep(5)
    if IS_KEYED:
        total = require_success(cluster.call_api("/v1/projections/report/rows/all"))["rows"][0]["value"]["amount"]
    else:
        total = int(fixture.postgres.execute_sql("SELECT sum(amount) FROM report.entries")[0][0])
    status = fixture.read_partitions()[0]
    return (
        total == RECORD_COUNT or exit_code != 0,
        "a total of %d, or a failed command" % RECORD_COUNT,
        "total %d, exit code %d with %r, rebuilding %s" % (total, exit_code, last_line, status["rebuilding"]),
    )


run_reproduction(check_rebuild)
