#!/usr/bin/env python3
"""An asynchronous standby that lacks a cutover's fences is promoted after the import has completed. The documented
remedy, import resync, is refused, and no other command closes the fences, so both systems accept an entity's writes.
CONTROL=1 leaves one bucket out of the cutover, so the import is not completed."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "finalization", "lib"))
from standby import *


def check_failover():
    fixture = Fixture()
    cluster, primary = fixture.cluster, fixture.start_postgres()
    primary.execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, total int);"
        "INSERT INTO claims SELECT n, 0 FROM generate_series(1, %d) n" % len(CLAIM_IDS)
    )
    standby = start_standby(fixture.directory + "/standby", primary)
    primary.execute_sql("ALTER SYSTEM RESET synchronous_standby_names")
    primary.execute_sql("SELECT pg_reload_conf()")
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    standby.stop_server("fast")
    start_time = get_time()
    cluster.run_checked("import", "cutover", "--buckets", 255 if IS_CONTROL else 256)
    log_message("The standby lags by %.1f s" % (get_time() - start_time))
    primary.stop_server("immediate")
    standby.port = primary.port
    standby.settings = ["primary_conninfo="]
    standby.start_server()
    assert standby.run_program("pg_ctl", "-w", "promote") == 0, "pg_ctl promote: expected exit code 0"

    log_message("resync", cluster.run_command("import", "resync", fixture.configuration))
    if not IS_CONTROL:
        for arguments in [("start", fixture.configuration), ("cutover",)]:
            log_message(arguments[0], cluster.run_command("import", *arguments))
    writable_count = 0
    for claim_id in CLAIM_IDS:
        body = {"requestId": "r1", "type": "Touch", "schemaVersion": 1, "data": {"close": False}}
        status = send_request(BASE_PORT, "/v1/workflows/entity/legacy:%d/signals" % claim_id, body)[0]
        try:
            standby.execute_sql("UPDATE claims SET total = total + 1 WHERE id = %d" % claim_id)
            writable_count += status == 200
        except SqlError as error:
            assert error.args[0] == "PL001", error
    if not IS_CONTROL:
        log_message("verify", str(cluster.run_command("import", "verify"))[:400])
    return writable_count == 0, "0 claims that both systems write", "%d of %d" % (writable_count, len(CLAIM_IDS))


run_reproduction(check_failover)
