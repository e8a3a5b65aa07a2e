#!/usr/bin/env python3
"""A projector is fixed under the same version. While projection rebuild runs, a standby that lacks the new build is
promoted. The command reports success, and the faulty rows stay without an error.
MODE=finished promotes the standby after the command has ended. CONTROL=1 gives the standby the new build."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from failover import *

SOURCE = JDBC_SOURCE % 'type = "payment", jdbcSecret = "reports"'
FAULTY_SOURCE = SOURCE.replace("streamId(), add.amount()", "streamId(), -add.amount()")
# The delay stands in for a larger table.
FIXED_SOURCE = SOURCE.replace("VALUES (?, ?)", "SELECT ?, ? FROM pg_sleep(4)")


def check_failover(product_directory):
    fixture = Fixture(product_directory)
    fixture.deploy_release("faulty", FAULTY_SOURCE)
    for stream_id in ("payment/1", "payment/2"):
        fixture.append_record(stream_id)
        assert fixture.wait_for_record(stream_id, 60)[0] == 0, "Expected an applied record"
    fixture.deploy_release("fixed", FIXED_SOURCE)
    standby = start_standby(fixture)
    if not CONTROL:
        stop_replication(fixture, standby)
    command = fixture.cluster.start_command("projection", "rebuild", "report")
    first_line = command.stdout.readline()
    assert first_line.startswith("Rebuilding"), "Expected the rebuild's progress, found " + first_line
    if CONTROL:
        stop_replication(fixture, standby)
    if os.environ.get("MODE") == "finished":
        command.wait(120)
    promote_standby(fixture, standby)
    exit_code, last_line = command.wait(120), command.stdout.read().splitlines()[-1]
    time.sleep(15)
    amounts = [int(row[0]) for row in fixture.postgres.execute_sql("SELECT amount FROM report.entries")]
    status = fixture.read_partitions()[0]
    return (
        amounts == [1, 1] or exit_code != 0 or status["rebuilding"] or bool(status["error"]),
        "amounts [1, 1], a running rebuild, or an error",
        "amounts %s, exit code %d with %r, error %r" % (amounts, exit_code, last_line, status["error"]),
    )


run_reproduction(check_failover)
