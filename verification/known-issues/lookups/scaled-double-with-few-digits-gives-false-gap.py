#!/usr/bin/env python3
"""A row's first update gives a false IMPORT_GAP at feature level 3, although its DOUBLE(M,D) has at most 15 significant
digits. The log is written from the server's own output, without Debezium. The marker has no totals.

MYSQL_HOME names a MySQL installation. COLUMN_TYPE and VALUE describe the column. CONTROL=1 declares it as DOUBLE."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "catalogs", "lib"))
from binlog import *

COLUMN_TYPE = "DOUBLE" if IS_CONTROL else os.environ.get("COLUMN_TYPE", "DOUBLE(20,16)")
VALUE = os.environ.get("VALUE", "-0.0012345678901234")


def check_cutover():
    fixture = BinlogFixture()
    fixture.start_mysql()
    queried_rate, stored_rate = fixture.execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, status int, rate %s); INSERT INTO claims VALUES (1, 1, %s);"
        "SELECT rate, rate + 0e0 FROM claims" % (COLUMN_TYPE, VALUE)
    ).split()
    log_message("queried", queried_rate, "stored", stored_rate)
    before = dict(id=1, status=1, rate=float(stored_rate))
    changes = [("r", None, dict(before, rate=float(queried_rate))), ("u", before, dict(before, status=2))]
    with open(fixture.directory + "/changes.jsonl", "w") as file:
        for position, (operation, before, after) in enumerate(changes, 4):
            source = dict(db="freight", table="claims", file="binlog.000001", pos=position, row=0)
            file.write(json.dumps(dict(before=before, after=after, op=operation, source=source)) + "\n")
        file.write('{"pinlog":"fence"}\n')
    fixture.write_configuration({"claims": "id"}, "{type: changelog, path: changes.jsonl}")
    exit_code = fixture.start_importer("--cutover").wait(120)
    output = fixture.read_importer_log()
    assert exit_code == 0 or "IMPORT_GAP" in output, "Expected exit code 0 or IMPORT_GAP: " + output
    return exit_code == 0, "a cutover", "exit code %d: %s" % (exit_code, output)


run_reproduction(check_cutover)
