#!/usr/bin/env python3
"""A change log lacks the source's last transaction, which makes another row the primary payee of each claim. The table's
primary key is declared, but is not an integer column `id`, so the checksums do not tell a claim's rows apart. The
cutover is reported as verified, with the wrong payees.

CONTROL=1 names the primary key `id`, and the marker is refused."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "cutovers", "lib"))
from change_log import *

PRIMARY_KEY = "id" if IS_CONTROL else "payee_id"


def check_verification():
    fixture = ChangeLogFixture(source=ENTITY_SOURCE.replace('getField("id")', 'getField("%s")' % PRIMARY_KEY))
    fixture.load_snapshot(
        "CREATE TABLE claims (%s int PRIMARY KEY, claim_id int NOT NULL, iban text, is_primary boolean);"
        "INSERT INTO claims SELECT n, n / 2, 'DE' || n, n %% 2 = 0 FROM generate_series(2, 41) n" % PRIMARY_KEY,
        "claim_id",
    )
    fixture.write_configuration(
        {"claims": "claim_id"}, "{type: changelog, path: changes.jsonl, primaryKeys: {claims: %s}}" % PRIMARY_KEY
    )
    # The connector has not logged this change when the marker is appended.
    fixture.postgres.execute_sql("UPDATE claims SET is_primary = NOT is_primary")
    exit_code = fixture.cut_over()
    status = fixture.get_import_status()
    log_message(fixture.read_importer_log())
    source_rows = fixture.postgres.execute_sql("SELECT iban, is_primary FROM claims WHERE claim_id = 1")
    return (
        exit_code != 0 or not status["verified"],
        "IMPORT_GAP, or verified false",
        "exit code %d, phase %s, verified %s; source %s, workflow %s"
        % (exit_code, status["phase"], status["verified"], source_rows, fixture.query_entity(1).get("state")),
    )


run_reproduction(check_verification)
