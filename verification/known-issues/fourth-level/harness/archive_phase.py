#!/usr/bin/env python3
"""Splits, kills and backups during a rebuild of many archived streams, with rows of several MiB and keys that all streams share."""
import concurrent.futures, os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../lib")
from workload import *

WIDE = """
@Projection(type = "ledger", name = "wide") class Wide implements Projector<Add, Long> {
  public void applyEvent(Add add, RecordInfo record, Rows<Long> rows) {
    for (int index = 0; index < 20; index++) rows.mergeRow("k".repeat(100) + (add.amount() + index) % 100, 1L);
  }
  public Long mergeRows(Long left, Long right) { return left + right; }
}"""


def test_rebuild(installation, directory):
    generator, postgres = random.Random(3), Postgres(directory, BASE_PORT + 9)
    cluster = Cluster(
        installation, directory + "/original", BASE_PORT, environment=create_secrets(postgres)
    ).create_cluster(2)
    jars = {
        number: build_jar(
            PREVIOUS_INSTALLATION,
            directory,
            "v%d" % number,
            create_ledger_source(1, projection_version=number, extra_source=WIDE),
        )
        for number in (1, 2)
    }
    cluster.run_checked("deploy", jars[1], output_limit=1)
    os.mkdir(directory + "/archive")
    cluster.run_checked(
        "retention", "set", "ledger", "--closed-after", "1s", "--archive", "file://" + directory + "/archive"
    )
    workload = Workload(cluster, postgres, delay_seconds=0.05)
    workload.has_expiry = True

    def fill_streams(key):
        for index in range(600):
            stream_id, add = "ledger/%s-a%d" % (key, index), {
                "amount": index + 1,
                "pays": False,
                "delays": False,
                "receiver": "",
            }
            workload.adds[stream_id].append(add)
            workload.prefix_sums[key].append(workload.prefix_sums[key][-1] + add["amount"])
            workload.closed.add(stream_id)
            workload.send_until_final(stream_id, "a1", "Add", add)
            workload.send_until_final(stream_id, "close", "Close", {})

    def check_wide_rows(stage):
        expected, start_time = 20 * sum(len(sums) - 1 for sums in workload.prefix_sums.values()), time.monotonic()
        while (
            found := sum(
                row["value"] for row in workload.cluster.call_checked("/v1/projections/wide/rows?limit=1000")["rows"]
            )
        ) != expected:
            if time.monotonic() - start_time > 30:
                return workload.report_violation("%s: wide expected %d, found %d" % (stage, expected, found))
        log_message(stage, "wide read in %.1f s" % (time.monotonic() - start_time))

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(fill_streams, workload.prefix_sums))
    wait_until(lambda: len(cluster.list_heads()) < 200, 120, "the expiry")
    check_wide_rows("expired")
    workload.start_load()
    cluster.run_checked("deploy", jars[2], output_limit=1)
    rebuild = cluster.start_command("projection", "rebuild", "wide")
    log_message(
        "builds", [len(partition["builds"]) for partition in cluster.call_api("/v1/projections/report")["partitions"]]
    )
    cluster.run_checked("cluster", "split", 1)
    cluster.kill_node(1)
    log_message(
        "builds", [len(partition["builds"]) for partition in cluster.call_api("/v1/projections/report")["partitions"]]
    )
    cluster.start_node(1)
    cluster.run_checked("backup", "create", directory + "/backup")
    log_message(rebuild.communicate(timeout=120)[0][-100:])
    workload.stop_load()
    workload.check_totals("version 2", 2, 60)
    check_wide_rows("version 2")
    cluster.run_checked("backup", "create", directory + "/backup")
    cluster.kill_nodes()
    workload.cluster = Cluster(
        installation, directory + "/restored", BASE_PORT + 4, 1, create_secrets(postgres)
    ).create_cluster(8)
    workload.postgres = None
    workload.cluster.run_checked("backup", "restore", directory + "/backup")
    workload.check_totals("restored", 2, 30)
    check_wide_rows("restored")
    return 0, len(workload.violations) + rebuild.returncode


run_case(test_rebuild)
