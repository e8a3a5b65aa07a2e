#!/usr/bin/env python3
"""A cutover never finishes while a bucket takes 40 single-row transactions per second that last about 0.5 s each. The fence
waits a fixed 250 ms for the bucket's writers, and one of them always has longer to run. CONTROL=1 shortens them to 0.1 s."""
import os, random, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *

WRITER_COUNT, TIMEOUT_SECONDS = 20, 100


def check_cutover():
    fixture = Fixture()
    postgres = fixture.start_postgres()
    postgres.execute_sql(
        """CREATE TABLE claims (id int PRIMARY KEY); INSERT INTO claims SELECT generate_series(1, 500);
        CREATE TABLE items (id bigserial PRIMARY KEY, claim_id int NOT NULL REFERENCES claims); CREATE INDEX ON items (claim_id)"""
    )
    fixture.write_configuration({"claims": "id", "items": "claim_id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    stopped, commit_times = threading.Event(), []

    def write_items(writer_index):
        connection = SqlConnection(postgres.port)
        time.sleep(writer_index * 0.025)
        while not stopped.is_set():
            duration_seconds = random.uniform(0.4, 0.6)
            open_seconds = 0.1 if IS_CONTROL else duration_seconds
            try:
                connection.execute_sql(
                    "BEGIN; INSERT INTO items (claim_id) VALUES (1); SELECT pg_sleep(%.3f); COMMIT" % open_seconds
                )
                commit_times.append(get_time())
            except SqlError:
                return  # PL001: the entity is fenced.
            time.sleep(duration_seconds - open_seconds)

    writers = [threading.Thread(target=write_items, args=(index,), daemon=True) for index in range(WRITER_COUNT)]
    [writer.start() for writer in writers]
    exit_code, _ = fixture.cluster.run_command("import", "cutover", timeout_seconds=TIMEOUT_SECONDS)
    status = fixture.get_import_status()
    stopped.set()
    [writer.join() for writer in writers]
    return (
        exit_code == 0,
        "the cutover completes within %d s" % TIMEOUT_SECONDS,
        "phase %s, %d of %d buckets live, lag %d ms, %d legacy commits"
        % (status["phase"], status["liveBucketCount"], status["bucketCount"], status["lagMs"], len(commit_times)),
    )


run_reproduction(check_cutover)
