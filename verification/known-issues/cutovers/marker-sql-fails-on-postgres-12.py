#!/usr/bin/env python3
"""The marker's SQL fails on PostgreSQL 12 for every table, which the operator learns after the writers have stopped.
It casts to regcollation, which PostgreSQL 13 introduced. The SQL of release 0.2.0 works.

POSTGRES_BIN must name the programs of PostgreSQL 12. CONTROL=1 omits the call that computes ambiguousKey."""
import os, re, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from change_log import *


def check_marker():
    directory = create_work_directory("marker")
    postgres = Postgres(directory + "/postgres", BASE_PORT + 5)
    assert postgres.execute_sql("SHOW server_version")[0][0].startswith("12.")
    postgres.execute_sql("CREATE TABLE claims (id int PRIMARY KEY, status text); INSERT INTO claims VALUES (1, 'OPEN')")
    with open(directory + "/import.yaml", "w") as file:
        file.write(
            'name: legacy\nstreamPrefix: "entity/legacy:"\nsource: {type: changelog, path: changes.jsonl}\n'
            "tables: [{name: claims, streamKey: id}]\n"
        )
    command = [sys.argv[1] + "/bin/pinlog", "import", "marker-sql", directory + "/import.yaml", "--dialect", "postgres"]
    marker_sql = subprocess.check_output(command, text=True, env=dict(os.environ, PINLOG_JAVA_OPTIONS="-Xmx256m"))
    if IS_CONTROL:
        marker_sql = re.sub(r"'ambiguousKey', .*\n", "", marker_sql)
    try:
        return True, "a marker", postgres.execute_sql(marker_sql)[-1][0]
    except SqlError as error:
        return False, "a marker", error


run_reproduction(check_marker)
