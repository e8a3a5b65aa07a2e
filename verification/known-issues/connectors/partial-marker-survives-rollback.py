#!/usr/bin/env python3
"""The importer of a change log dies while the marker has reached only some buckets. The operator runs `import rollback`,
which succeeds, and the legacy writers resume. The next cutover has a new, correct marker, but the remaining buckets go
live at the old one, without the changes in between.
CONTROL=1 kills the importer before the marker has reached any bucket."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *
from dropping_proxy import DroppingProxy

CLAIM_COUNT = 50


def encode_varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encode_varint(number >> 7)


def check_rollback():
    proxies = [DroppingProxy(BASE_PORT + 10 + index, BASE_PORT + index) for index in range(3)]
    fixture = Fixture(3, 8, advertise_offset=10)
    cluster, postgres, log_path = fixture.cluster, fixture.start_postgres(), fixture.directory + "/changes.jsonl"
    postgres.execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, status text); INSERT INTO claims SELECT generate_series(1, %d), 'OPEN'"
        % CLAIM_COUNT
    )
    keys = range(1, CLAIM_COUNT + 1)
    for key in keys:
        append_change(log_path, "claims", "r", None, {"id": key, "status": "OPEN"}, 1)
    fixture.write_configuration({"claims": "id"}, "{type: changelog, path: changes.jsonl}")
    sql = cluster.run_checked("import", "marker-sql", fixture.configuration, "--dialect", "postgres")
    fixture.start_importer("--cutover")
    wait_until(
        lambda: "fence marker" in (fixture.get_import_status().get("waitingFor") or ""), 90, "the marker request"
    )
    marker = postgres.execute_sql(sql)[-1][0]
    # Each bucket's marker record carries ts_ms. The requests to one node, or to all, are in flight when the importer dies.
    for proxy in proxies if IS_CONTROL else proxies[:1]:
        proxy.pattern = encode_varint(json.loads(marker)["ts_ms"])
    with open(log_path, "a") as file:
        file.write(marker + "\n")
    wait_until(lambda: any(proxy.has_dropped for proxy in proxies), 30, "a lost request", 0.01)
    time.sleep(0.2)
    fixture.importer.kill()
    fixture.importer.wait()
    for proxy in proxies:
        proxy.pattern = None
    time.sleep(1)
    live_count = fixture.get_import_status()["liveBucketCount"]
    log_message(live_count, "of 256 buckets are live")
    assert live_count == 0 if IS_CONTROL else 0 < live_count < 256, "Unexpected live bucket count %d" % live_count
    log_message(cluster.run_checked("import", "rollback"))
    assert fixture.get_import_status()["liveBucketCount"] == 0

    postgres.execute_sql("UPDATE claims SET status = 'PAID'")
    for key in keys:
        append_change(log_path, "claims", "u", {"id": key, "status": "OPEN"}, {"id": key, "status": "PAID"}, 1 + key)
    append_marker(fixture, log_path)
    exit_code, output = cluster.run_command("import", "start", fixture.configuration, "--cutover", timeout_seconds=60)
    status = fixture.get_import_status()
    stale_count = sum(fixture.query_entity(key)["state"]["rows"]["claims/%d" % key]["status"] != "PAID" for key in keys)
    return (
        exit_code == 0 and stale_count == 0,
        "exit code 0, and all %d claims are PAID" % CLAIM_COUNT,
        "exit code %d, phase %s, verified %s, %d claims are still OPEN: %.300s"
        % (exit_code, status["phase"], status["verified"], stale_count, output.splitlines()[-1]),
    )


run_reproduction(check_rollback)
