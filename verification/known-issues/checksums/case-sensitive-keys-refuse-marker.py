#!/usr/bin/env python3
"""Two claims have case-sensitive primary keys that differ only in letter case. The key column of the table notes has
MySQL's default collation, and a join assigns its only row to one claim. The log is complete and each row has its
claim's exact spelling, but the importer refuses the marker and advises merging the two claims.

MYSQL_HOME names a MySQL installation. CONTROL=1 gives both key columns the case-sensitive collation."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "catalogs", "lib"))
from binlog import *


def check_cutover():
    fixture = BinlogFixture()
    fixture.start_mysql()
    fixture.execute_sql(
        "CREATE TABLE claims (id varchar(9) COLLATE utf8mb4_bin PRIMARY KEY, status int);"
        "CREATE TABLE notes (id int PRIMARY KEY, claim_id varchar(9) %s);"
        "INSERT INTO claims VALUES ('x7a', 1), ('x7A', 2); INSERT INTO notes VALUES (1, 'x7a')"
        % ("COLLATE utf8mb4_bin" if IS_CONTROL else "")
    )
    joined_ids = fixture.execute_sql("SELECT claims.id FROM claims JOIN notes ON claim_id = claims.id").split()
    assert joined_ids == ["x7a"], "Expected the note to join only x7a, found %s" % joined_ids
    fixture.start_connector()
    fixture.wait_for_changes("r", 3)
    fixture.write_configuration({"claims": "id", "notes": "claim_id"}, "{type: changelog, path: changes.jsonl}")
    sql = fixture.cluster.run_checked("import", "marker-sql", fixture.configuration, "--dialect", "mysql")
    with open(fixture.log_path, "a") as file:
        file.write(fixture.execute_sql(sql))
    return fixture.start_importer("--cutover").wait(120) == 0, "a cutover", fixture.read_importer_log(1)


run_reproduction(check_cutover)
