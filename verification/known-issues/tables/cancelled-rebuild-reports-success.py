#!/usr/bin/env python3
"""The live rows of version 1 are faulty, and its code is fixed. `projection rebuild` starts while version 2 is pending,
and version 2 is then rolled back. The command prints "is rebuilt" and exits with 0, but no row was recomputed.

MODE=keyed uses keyed rows. CONTROL=1 starts the command after the rollback."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "consumers", "lib"))
from failover import *

IS_KEYED = os.environ.get("MODE") == "keyed"
RECORD_COUNT = 300000 if IS_KEYED else 20000


def read_total(fixture):
    if IS_KEYED:
        return require_success(fixture.cluster.call_api("/v1/projections/report/rows"))["rows"][0]["value"]["amount"]
    return int(fixture.postgres.execute_sql("SELECT sum(amount) FROM report.entries")[0][0])


def check_rebuild(product_directory):
    fixture = Fixture(product_directory)
    cluster = fixture.cluster
    source = KEYED_SOURCE if IS_KEYED else SLOW_SOURCE
    attributes = 'type = "payment"' + ("" if IS_KEYED else ', jdbcSecret = "reports"')
    faulty_source = source.replace("streamId(), add", "streamId(), -add").replace(
        '"all", new Total(', '"all", new Total(-'
    )
    # The loop stands in for a longer history.
    slow_source = source.replace(
        "rows.mergeRow(", 'for (int index = 0; index < 100; index++) rows.mergeRow("all", new Total(0)); rows.mergeRow('
    )
    fixture.deploy_release("faulty", faulty_source % attributes)
    append_history(cluster, "payment/1", RECORD_COUNT)
    cluster.run_checked("projection", "wait", "report", "payment/1", RECORD_COUNT - 1, "--timeout", 100)
    fixture.deploy_release("fixed", source % attributes)
    rollback_path = "/v1/applications/%s/rollback" % fixture.get_application()
    fixture.deploy_release("second", slow_source % (attributes + ", version = 2"))
    if CONTROL:
        require_success(cluster.call_api(rollback_path, {}))
    command = cluster.start_command("projection", "rebuild", "report")
    log_message(command.stdout.readline().strip())
    if not CONTROL:
        assert fixture.read_partitions()[0]["version"] == 1, "Expected live rows of version 1"
        require_success(cluster.call_api(rollback_path, {}))
    output = command.communicate(timeout=120)[0].strip()
    time.sleep(5)
    total = read_total(fixture)
    return (
        command.returncode != 0 or total == RECORD_COUNT,
        "a failed command, or the total %d" % RECORD_COUNT,
        "exit code %d, %r, total %d, %s" % (command.returncode, output[-80:], total, fixture.read_partitions()[0]),
    )


run_reproduction(check_rebuild)
