#!/usr/bin/env python3
"""createTables has valid SQL with UNLOGGED tables that `ALTER TABLE SET LOGGED` refuses, so no build starts.

By default a table with a deferred foreign key gets an initial row. MODE=partitioned references a partitioned table,
MODE=cycle has tables that reference each other, and MODE=sequences has sequences, which pass. CONTROL=1 omits UNLOGGED."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

STATEMENTS_BY_MODE = {
    "deferred": [
        "CREATE UNLOGGED TABLE accounts (id int PRIMARY KEY, parent int REFERENCES accounts INITIALLY DEFERRED)",
        "INSERT INTO accounts VALUES (0, 0)",
    ],
    "partitioned": [
        "CREATE UNLOGGED TABLE accounts (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE UNLOGGED TABLE other_accounts PARTITION OF accounts DEFAULT",
        "CREATE UNLOGGED TABLE cards (account int REFERENCES accounts)",
    ],
    "cycle": [
        "CREATE UNLOGGED TABLE accounts (id int PRIMARY KEY, card int)",
        "CREATE UNLOGGED TABLE cards (id int PRIMARY KEY, account int REFERENCES accounts)",
        "ALTER TABLE accounts ADD FOREIGN KEY (card) REFERENCES cards",
    ],
    "sequences": [
        "CREATE UNLOGGED SEQUENCE numbers",
        'CREATE UNLOGGED TABLE "Paid?" (id serial, number int GENERATED ALWAYS AS IDENTITY)',
    ],
}


def check_build(product_directory):
    fixture = Fixture(product_directory)
    statements = STATEMENTS_BY_MODE[os.environ.get("MODE", "deferred")]
    calls = "".join("sql.addStatement(%s);" % json.dumps(statement) for statement in statements)
    source = (JDBC_SOURCE % 'type = "payment", jdbcSecret = "reports"').replace(
        "createTables(SqlBatch sql) {", "createTables(SqlBatch sql) {" + calls
    )
    fixture.deploy_release("first", source.replace("UNLOGGED ", "") if CONTROL else source)
    fixture.append_record("payment/1")
    exit_code, _ = fixture.wait_for_record("payment/1", 15)
    return exit_code == 0, "exit code 0", "exit code %d, error %r" % (exit_code, fixture.read_partitions()[0]["error"])


run_reproduction(check_build)
