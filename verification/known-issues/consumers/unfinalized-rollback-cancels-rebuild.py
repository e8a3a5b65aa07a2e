#!/usr/bin/env python3
"""A projector is fixed under the same version. While projection rebuild runs, version 2 is deployed and rolled back.
The command reports success, and the faulty rows stay. The cluster is at feature level 2.

CONTROL=1 runs at the newest feature level."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from failover import *

RECORD_COUNT = 60000
ATTRIBUTES = 'type = "payment", version = %d, jdbcSecret = "reports"'
FAULTY_SOURCE = JDBC_SOURCE.replace("streamId(), add.amount()", "streamId(), -add.amount()")


def check_rebuild(product_directory):
    fixture = Fixture(product_directory) if CONTROL else Fixture.start_below_third_level(product_directory)
    cluster = fixture.cluster
    next_jar = fixture.build_release("next", SLOW_SOURCE % (ATTRIBUTES % 2))
    fixture.deploy_release("faulty", FAULTY_SOURCE % (ATTRIBUTES % 1))
    append_history(cluster, "payment/1", RECORD_COUNT)
    cluster.run_checked("projection", "wait", "report", "payment/1", RECORD_COUNT - 1, "--timeout", 100)
    fixture.deploy_release("fixed", SLOW_SOURCE % (ATTRIBUTES % 1))
    command = cluster.start_command("projection", "rebuild", "report")
    first_line = command.stdout.readline()
    assert first_line.startswith("Rebuilding"), "Expected the rebuild's progress, found " + first_line
    cluster.run_checked("deploy", next_jar)
    time.sleep(3)
    assert command.poll() is None, "Expected a running rebuild"
    cluster.run_checked("rollback", fixture.get_application())
    exit_code, last_line = command.wait(200), command.stdout.read().splitlines()[-1]
    time.sleep(5)
    total = int(fixture.postgres.execute_sql("SELECT sum(amount) FROM report.entries")[0][0])
    status = fixture.read_partitions()[0]
    return (
        total == RECORD_COUNT or exit_code != 0,
        "a total of %d, or a failed command" % RECORD_COUNT,
        "total %d, exit code %d with %r, rebuilding %s" % (total, exit_code, last_line, status["rebuilding"]),
    )


run_reproduction(check_rebuild)
