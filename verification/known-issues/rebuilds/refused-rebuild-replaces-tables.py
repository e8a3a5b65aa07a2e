#!/usr/bin/env python3
"""With a full disk, `projection rebuild` of a JDBC projection fails with DISK_FULL, but still replaces the tables.

CONTROL=1 keeps the default disk reserve."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *


def check_rebuild(product_directory):
    fixture = Fixture(product_directory)
    cluster = fixture.cluster
    fixture.deploy_release("first", JDBC_SOURCE % 'type = "payment", jdbcSecret = "reports"')
    fixture.append_record("payment/1")
    cluster.run_checked("projection", "wait", "report", "payment/1", 0)
    fixture.postgres.execute_sql("UPDATE report.entries SET amount = 0")
    cluster.kill_node(0)
    if not CONTROL:
        cluster.environment["PINLOG_JAVA_OPTIONS"] += " -Dpinlog.disk.reserveBytes=%d" % (1 << 50)
    cluster.start_node(0)
    fixture.read_partitions()
    time.sleep(3)
    exit_code, output = cluster.run_command("projection", "rebuild", "report")
    time.sleep(8)
    is_replaced = fixture.postgres.execute_sql("SELECT amount FROM report.entries") == [["1"]]
    found = "exit code %d, replaced: %s, output %r" % (exit_code, is_replaced, output[-400:])
    return (exit_code == 0) == is_replaced, "replaced tables exactly if the exit code is 0", found


run_reproduction(check_rebuild)
