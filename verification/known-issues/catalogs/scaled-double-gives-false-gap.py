#!/usr/bin/env python3
"""Debezium logs a snapshot of a MySQL table and then an update of another column of each row. The log is complete, but
the import stops with IMPORT_GAP.

COLUMN_TYPE is the type of the column `latitude`, and VALUES lists its values. CONTROL=1 uses DOUBLE."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from binlog import *

COLUMN_TYPE = "DOUBLE" if IS_CONTROL else os.environ.get("COLUMN_TYPE", "DOUBLE(30,25)")
VALUES = os.environ.get("VALUES", "1e-10,1e-15").split(",")


def check_cutover():
    fixture = BinlogFixture()
    fixture.start_mysql()
    fixture.execute_sql(
        "CREATE TABLE claims (id int AUTO_INCREMENT PRIMARY KEY, status int DEFAULT 1, latitude %s);"
        "INSERT INTO claims (latitude) VALUES (%s)" % (COLUMN_TYPE, "), (".join(VALUES))
    )
    fixture.start_connector()
    snapshot = fixture.wait_for_changes("r", len(VALUES))
    fixture.execute_sql("UPDATE claims SET status = 2")
    for read, update in zip(snapshot, fixture.wait_for_changes("u", len(VALUES))):
        if read["after"] != update["before"]:
            log_message("snapshot", read["after"], "binlog", update["before"])
    exit_code, output = fixture.cut_over()
    return exit_code == 0, "a cutover", "exit code %d: %s" % (exit_code, output)


run_reproduction(check_cutover)
