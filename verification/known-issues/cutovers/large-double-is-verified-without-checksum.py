#!/usr/bin/env python3
"""A change log lacks the last update of a double precision column whose values are at least 10^12, such as epoch
milliseconds. No value of that column is compared, but the cutover is reported as verified.

CONTROL=1 uses epoch seconds, and the marker is refused."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from change_log import *

OLD_VALUE, NEW_VALUE = (1.7e9, 1.8e9) if IS_CONTROL else (1.7e12, 1.8e12)


class DoubleFixture(ChangeLogFixture):
    def convert_row(self, row):
        return dict(row, due_time=float(row["due_time"]))


def check_verification():
    fixture = DoubleFixture()
    fixture.load_snapshot(
        "CREATE TABLE claims (id int PRIMARY KEY, due_time float8 NOT NULL);"
        "INSERT INTO claims SELECT generate_series(1, 20), %r" % OLD_VALUE,
        "id",
    )
    # The connector has not logged this change when the marker is appended.
    fixture.postgres.execute_sql("UPDATE claims SET due_time = %r" % NEW_VALUE)
    exit_code = fixture.cut_over()
    status = fixture.get_import_status()
    log_message(fixture.read_importer_log())
    return (
        exit_code != 0 or not status["verified"],
        "IMPORT_GAP, or verified false",
        "exit code %d, phase %s, verified %s; source %r, workflow %s"
        % (exit_code, status["phase"], status["verified"], NEW_VALUE, fixture.query_entity(1).get("state")),
    )


run_reproduction(check_verification)
