#!/usr/bin/env python3
"""The stream key references a column with a case-insensitive collation in a table that is not mapped. The source holds
it as abc and ABC, which reference one row. The PostgreSQL connector refuses this source, but the change log's marker
names no ambiguous key, so one entity goes live as two workflows.

CONTROL=1 gives the stream key that collation too, so the importer stops."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "cutovers", "lib"))
from change_log import *


def check_cutover():
    fixture = ChangeLogFixture()
    fixture.load_snapshot(
        "CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);"
        "CREATE TABLE customers (code text COLLATE ignore_case PRIMARY KEY); INSERT INTO customers VALUES ('abc');"
        "CREATE TABLE claims (id int PRIMARY KEY, customer text %s NOT NULL REFERENCES customers);"
        "INSERT INTO claims VALUES (1, 'abc'), (2, 'ABC')" % ("COLLATE ignore_case" if IS_CONTROL else ""),
        "customer",
    )
    expected = "a refusal that names the key, and no live bucket"
    if fixture.cut_over() != 0:
        output = fixture.read_importer_log(10)
        assert "abc" in output.lower(), "Expected exit code 0 or the ambiguous key: " + output
        return fixture.get_import_status()["liveBucketCount"] == 0, expected, output
    stream_ids = [head["streamId"] for head in fixture.cluster.list_heads()]
    return False, expected, "a cutover with %s, verified %s" % (stream_ids, fixture.get_import_status()["verified"])


run_reproduction(check_cutover)
