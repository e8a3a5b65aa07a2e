#!/usr/bin/env python3
"""The log lacks an update of a DOUBLE(10,2). The importer reports the same IMPORT_GAP as for the false gap of
docs/known-issues.md. After that row's remedy, the workflow goes live with the old price, reported as verified.

MYSQL_HOME names a MySQL installation. CONTROL=1 appends the second marker unchanged."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "catalogs", "lib"))
from binlog import *


def check_cutover():
    fixture = BinlogFixture()
    fixture.start_mysql()
    fixture.execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, price DOUBLE(10,2)); INSERT INTO claims VALUES (1, 19.99);"
        "UPDATE claims SET price = 2500"
    )
    fixture.log_path = fixture.directory + "/changes.jsonl"
    source = dict(db="freight", table="claims", file="binlog.000001", pos=4, row=0)
    with open(fixture.log_path, "w") as file:
        file.write(json.dumps(dict(before=None, after=dict(id=1, price=19.99), op="r", source=source)) + "\n")
    exit_code, output = fixture.cut_over()
    log_message(output)
    assert exit_code != 0, "Expected IMPORT_GAP for the first marker"
    sql = fixture.cluster.run_checked("import", "marker-sql", fixture.configuration, "--dialect", "mysql")
    marker = json.loads(fixture.execute_sql(sql))
    if not IS_CONTROL:
        totals = marker["tables"]["claims"]
        del totals["checksums"]["price:float"], totals["values"]["price"]
    with open(fixture.log_path, "a") as file:
        file.write(json.dumps(marker) + "\n")
    exit_code = fixture.start_importer("--cutover").wait(120)
    is_correct = exit_code != 0 or not fixture.get_import_status()["verified"]
    found = "%s; %s" % (fixture.read_importer_log(1), fixture.query_entity(1))
    return is_correct, "IMPORT_GAP or an unverified cutover", found


run_reproduction(check_cutover)
