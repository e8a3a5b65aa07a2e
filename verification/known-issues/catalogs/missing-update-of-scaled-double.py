#!/usr/bin/env python3
"""The connector dies before it logs the last update of a DOUBLE(10,2) column. The marker has no checksum of that column,
so the workflow goes live with the previous value.

CONTROL=1 uses DOUBLE."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from binlog import *


def check_cutover():
    fixture = BinlogFixture()
    fixture.start_mysql()
    fixture.execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, price %s); INSERT INTO claims VALUES (1, 19.99)"
        % ("DOUBLE" if IS_CONTROL else "DOUBLE(10,2)")
    )
    connector = fixture.start_connector()
    fixture.wait_for_changes("r", 1)
    connector.kill()
    connector.wait()
    fixture.execute_sql("UPDATE claims SET price = 2500")
    exit_code, output = fixture.cut_over()
    if exit_code == 0:
        output += "\n%s" % fixture.query_entity(1)
    return exit_code != 0, "IMPORT_GAP, because the source has the price 2500", output


run_reproduction(check_cutover)
