#!/usr/bin/env python3
"""Runs concurrent rebuilds of a JDBC projection with a split, a database failover and a worker crash.
The tables must be exact and replaced, and no further build may start."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../consumers/lib"))
from failover import *


def check_rebuilds(product_directory):
    fixture = Fixture(product_directory, node_count=3, partition_count=2)
    cluster = fixture.cluster
    fixture.deploy_release("first", SLOW_SOURCE % 'type = "payment", jdbcSecret = "reports"')
    for index in range(10):
        append_history(cluster, "payment/%d" % index, 1000)

    def read_totals():
        return fixture.postgres.execute_sql("SELECT count(*), sum(amount) FROM report.entries")

    def read_last_build_id():
        return fixture.postgres.execute_sql("SELECT max(build_id) FROM pinlog_projections.builds")

    def is_idle():
        return not any(status["rebuilding"] or status["error"] for status in fixture.read_partitions())

    cluster.run_checked("projection", "wait", "report", "payment/9", 999, "--timeout", 60)
    expected = [["10000", "10000"]]
    wait_until(lambda: read_totals() == expected, 60, "10,000 rows")
    for round_index in range(2):
        fixture.postgres.execute_sql("UPDATE report.entries SET amount = 0")
        standby = start_standby(fixture)
        stop_replication(fixture, standby)
        commands = [cluster.start_command("projection", "rebuild", "report") for _ in range(2)]
        wait_until(lambda: not is_idle(), 60, "a rebuild")
        log_message(cluster.run_checked("cluster", "split", fixture.read_partitions()[-1]["groupId"]))
        promote_standby(fixture, standby)
        if round_index == 1:
            cluster.signal_processes(cluster.get_worker_pids(0), signal.SIGKILL)
        log_message([command.communicate(timeout=90)[0] for command in commands])
        time.sleep(3)
        wait_until(is_idle, 90, "the end of the rebuild")
        build_id = read_last_build_id()
        time.sleep(5)
        if read_totals() != expected or read_last_build_id() != build_id:
            return False, (expected, build_id), (read_totals(), read_last_build_id())
    return True, expected, read_totals()


run_reproduction(check_rebuilds)
