#!/usr/bin/env python3
"""A foreign key with ON DELETE SET DEFAULT sets a stream key without a default to NULL. `import check` and `start`
accept it, and the legacy DELETE then fails. CONTROL=1 uses the equivalent SET NULL, which is refused as documented."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def check_foreign_key():
    fixture = Fixture()
    postgres = fixture.start_postgres()
    postgres.execute_sql(
        """CREATE TABLE claims (id int PRIMARY KEY);
        CREATE TABLE notes (id int PRIMARY KEY, claim_id int REFERENCES claims ON DELETE SET %s);
        INSERT INTO claims VALUES (1); INSERT INTO notes VALUES (1, 1)"""
        % ("NULL" if IS_CONTROL else "DEFAULT")
    )
    fixture.write_configuration({"claims": "id", "notes": "claim_id"})
    expected = "`import check` refuses the foreign key"
    exit_code, output = fixture.cluster.run_command("import", "check", fixture.configuration)
    if exit_code != 0:
        return "foreign key" in output, expected, "exit code %d: %.250s" % (exit_code, output)
    fixture.start_importer()
    fixture.wait_until_verified()
    try:
        postgres.execute_sql("DELETE FROM claims WHERE id = 1")
    except SqlError as error:
        return False, expected, "exit code 0, and during the import the DELETE fails with %s: %s" % error.args
    return True, expected, "the DELETE succeeds"


run_reproduction(check_foreign_key)
