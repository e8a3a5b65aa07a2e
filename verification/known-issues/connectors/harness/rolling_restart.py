#!/usr/bin/env python3
"""Cuts a PostgreSQL import over under load, while three nodes restart in turn and every link to a node has a delay.
Then compares each workflow's revision and change count with its row. It is expected to pass.

PARTITION_COUNT, CHANGES_PER_SECOND and ROUND_TRIP_MS set the size.
"""
import os, random, sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
for area in ("leads", "connectors"):
    sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", area, "lib"))
from importing import *
from delay_proxy import DelayProxy

PARTITION_COUNT = int(os.environ.get("PARTITION_COUNT", 32))
CHANGES_PER_SECOND = int(os.environ.get("CHANGES_PER_SECOND", 1000))
ROUND_TRIP_MS = int(os.environ.get("ROUND_TRIP_MS", 10))
ROW_COUNT, BATCH_SIZE, PROXY_OFFSET = 5000, 20, 10
SOURCE = (
    COUNT_SOURCE.replace("long changeCount", "long changeCount, String revision")
    .replace("Entity(0)", 'Entity(0, "")')
    .replace("+ 1)", '+ 1, change.after().getField("revision").toString())')
)
SCHEMA_SQL = """
CREATE TABLE claims (id int PRIMARY KEY, revision int);
INSERT INTO claims SELECT generate_series(1, %d), 0;
CREATE FUNCTION update_rows(ids int[]) RETURNS void LANGUAGE plpgsql AS $$
  DECLARE row_id int; BEGIN FOREACH row_id IN ARRAY ids LOOP
    BEGIN UPDATE claims SET revision = revision + 1 WHERE id = row_id; EXCEPTION WHEN SQLSTATE 'PL001' THEN NULL; END;
  END LOOP; END $$
"""


def check_cutover():
    ports = range(BASE_PORT, BASE_PORT + 3)
    DelayProxy(ports, PROXY_OFFSET).delay_seconds_by_port.update(dict.fromkeys(ports, ROUND_TRIP_MS / 2000))
    fixture = Fixture(3, PARTITION_COUNT, SOURCE, advertise_offset=PROXY_OFFSET)
    cluster, postgres = fixture.cluster, fixture.start_postgres()
    postgres.execute_sql(SCHEMA_SQL % ROW_COUNT)
    fixture.write_configuration({"claims": "id"}, extra="cutover: {bucketsPerWave: 4}")
    importer = fixture.start_importer()
    fixture.wait_until_verified()
    lags_ms, batch_times = [], []

    def write_rows():
        connection, start_time = SqlConnection(postgres.port), get_time()
        while importer.poll() is None:
            time.sleep(max(0, start_time + len(batch_times) * BATCH_SIZE / CHANGES_PER_SECOND - get_time()))
            connection.execute_sql("SELECT update_rows(ARRAY%s)" % random.sample(range(1, ROW_COUNT + 1), BATCH_SIZE))
            batch_times.append(get_time())

    def sample_lags():
        while importer.poll() is None:
            lags_ms.append(fixture.get_import_status().get("lagMs") or 0)
            time.sleep(1)

    threads = [threading.Thread(target=target, daemon=True) for target in (write_rows, sample_lags)]
    for thread in threads:
        thread.start()
    time.sleep(10)
    cluster.start_command("import", "cutover")
    wait_until(lambda: fixture.get_import_status().get("liveBucketCount"), 120, "a live bucket")
    start_time, restart_count = get_time(), 0
    while importer.poll() is None and restart_count < 3:
        log_message("Restarting a node at %(liveBucketCount)d live buckets" % fixture.get_import_status())
        cluster.processes[restart_count].terminate()
        cluster.processes[restart_count].wait()
        cluster.start_node(restart_count)
        wait_until(lambda: send_request(ports[restart_count], "/health/ready")[0] == 200, 120, "a ready node")
        cluster.wait_until_healthy()
        restart_count += 1
    wait_until(lambda: importer.poll() is not None or get_time() - start_time > 300, 301, "the importer's exit")
    if importer.poll() != 0:
        return False, "a cutover", "%s: %s" % (fixture.get_import_status(), fixture.read_importer_log())
    for thread in threads:
        thread.join()
    attempt_rate = len(batch_times) * BATCH_SIZE / (batch_times[-1] - batch_times[0])
    log_message("Cutover: %d s, %d attempted changes/s, lags in ms:" % (get_time() - start_time, attempt_rate), lags_ms)
    rows = postgres.execute_sql("SELECT id, revision FROM claims")
    with ThreadPoolExecutor(16) as executor:
        states = executor.map(lambda row: fixture.query_entity(row[0]).get("state"), rows)
        mismatch_count = sum(
            state != {"changeCount": int(row[1]) + 1, "revision": row[1]} for row, state in zip(rows, states)
        )
    status = fixture.get_import_status()
    found = "%d of %d rows differ: %s" % (mismatch_count, len(rows), status)
    return mismatch_count == 0 and status["verified"], "a verified cutover, and equal rows", found


run_reproduction(check_cutover)
