#!/usr/bin/env python3
"""A transaction of 1.2 s starts in one bucket every 100 ms, so that bucket is never cut over.

CONTROL=1 uses transactions of 0.2 s.
"""
import os, sys, threading

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def check_cutover():
    fixture = Fixture()
    fixture.start_postgres().execute_sql("CREATE TABLE notes (id serial PRIMARY KEY, claim_id int NOT NULL)")
    fixture.write_configuration({"notes": "claim_id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    stopped = threading.Event()

    def insert_note():
        try:
            fixture.postgres.execute_sql(
                "INSERT INTO notes (claim_id) VALUES (1); SELECT pg_sleep(%s)" % (0.2 if IS_CONTROL else 1.2)
            )
        except (SqlError, ConnectionError):
            stopped.set()

    def start_transactions():
        while not stopped.wait(0.1):
            threading.Thread(target=insert_note, daemon=True).start()

    threading.Thread(target=start_transactions, daemon=True).start()
    wait_until(lambda: fixture.get_import_status()["appliedChangeCount"], 60, "an imported change")
    exit_code, _ = fixture.cluster.run_command("import", "cutover", timeout_seconds=60)
    status = fixture.get_import_status()
    stopped.set()
    return exit_code == 0, "a cutover", "%(liveBucketCount)d live buckets" % status


run_reproduction(check_cutover)
