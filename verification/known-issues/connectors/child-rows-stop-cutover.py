#!/usr/bin/env python3
"""A complete change log stops at its marker, because two rows have one stream key and no distinct integer id.

CONTROL=1 gives the rows different stream keys.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def check_cutover():
    fixture = Fixture()
    postgres, log_path = fixture.start_postgres(), fixture.directory + "/changes.jsonl"
    postgres.execute_sql("CREATE TABLE lines (id int, number int, article text, PRIMARY KEY (id, number))")
    for number in (1, 2):
        row = {"id": number if IS_CONTROL else 1, "number": number, "article": "pallet"}
        postgres.execute_sql("INSERT INTO lines VALUES (%(id)d, %(number)d, '%(article)s')" % row)
        append_change(log_path, "lines", "r", None, row, number)
    fixture.write_configuration({"lines": "id"}, "{type: changelog, path: changes.jsonl}")
    append_marker(fixture, log_path)
    exit_code, output = fixture.cluster.run_command("import", "start", fixture.configuration, "--cutover")
    assert exit_code == 0 or "duplicateRowIds" in output, "Expected success or duplicateRowIds, got " + output
    return exit_code == 0, "exit code 0", "exit code %d: %.300s" % (exit_code, output.splitlines()[-1])


run_reproduction(check_cutover)
