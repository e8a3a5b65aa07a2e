#!/usr/bin/env python3
"""The stream key is [tenant, code]. Only tenant is case-insensitive (citext), and it has one spelling. The codes aB and
Ab are different to the source, as its unique constraint shows, but the marker reports an ambiguous key and the importer
stops while the legacy writers are stopped.

CONTROL=1 makes tenant a text column."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from change_log import *


def check_cutover():
    fixture = ChangeLogFixture()
    fixture.load_snapshot(
        "CREATE EXTENSION citext;"
        "CREATE TABLE claims (id int PRIMARY KEY, tenant %s, code text, UNIQUE (tenant, code));"
        "INSERT INTO claims VALUES (1, 'acme', 'aB'), (2, 'acme', 'Ab')" % ("text" if IS_CONTROL else "citext"),
        "[tenant, code]",
    )
    exit_code = fixture.cut_over()
    return exit_code == 0, "a completed import", "exit code %d: %s" % (exit_code, fixture.read_importer_log(1))


run_reproduction(check_cutover)
