#!/usr/bin/env python3
"""Projection totals equal the client's count through expiry with an archive, a split, a fix, a rebuild, a backup and a restore."""
import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../lib")
from workload import *


def test_projections(installation, directory):
    generator = random.Random(int(os.environ.get("SEED", 1)))
    postgres = Postgres(directory, BASE_PORT + 9)
    first_build = PREVIOUS_INSTALLATION if os.environ.get("UPGRADE") else installation
    cluster = Cluster(
        installation, directory + "/original", BASE_PORT, environment=create_secrets(postgres)
    ).create_cluster(2, first_build)
    jars = {
        number: build_jar(
            PREVIOUS_INSTALLATION, directory, "v%d" % number, create_ledger_source(1, projection_version=number)
        )
        for number in (1, 2)
    }
    cluster.run_checked("deploy", jars[1], installation=first_build)
    os.mkdir(directory + "/archive")
    policy = ["retention", "set", "ledger", "--closed-after", "1s", "--archive", "file://" + directory + "/archive"]
    cluster.run_checked(*policy, installation=first_build)
    workload = Workload(cluster, postgres)
    workload.has_expiry = True

    def run_stage(commands, expected_weight):
        workload.start_load()
        time.sleep(3)
        for command in commands:
            fault = threading.Thread(target=inject_fault, args=(workload.cluster, generator, None, postgres))
            if os.environ.get("FAULTS"):
                fault.start()
            if workload.cluster.run_command(*command)[0]:
                workload.report_violation("refused: %s" % (command,))
            if os.environ.get("FAULTS"):
                fault.join()
        time.sleep(3)
        workload.stop_load()
        workload.check_totals(str(commands)[:60], expected_weight, 40)

    workload.start_load()
    time.sleep(8)
    if os.environ.get("UPGRADE"):
        for index in range(3):
            cluster.replace_build(index, installation)
        cluster.run_checked("cluster", "finalize-upgrade")
    workload.stop_load()
    # Rows of 0.3.0 that include deleted streams need a rebuild before a split.
    run_stage(
        [("projection", "rebuild", name) for name in ("totals", "balances") if os.environ.get("UPGRADE")]
        + [("cluster", "split", 1)],
        1,
    )
    run_stage([("backup", "create", directory + "/backup"), ("deploy", jars[2])], 2)
    run_stage([("projection", "rebuild", name) for name in ("totals", "balances", "report")], 2)
    run_stage([("cluster", "split", 2), ("backup", "create", directory + "/backup"), ("rollback", "ledger")], 1)
    cluster.run_checked("backup", "create", directory + "/backup")
    cluster.kill_nodes()
    workload.cluster = Cluster(
        installation, directory + "/restored", BASE_PORT + 4, environment=create_secrets(postgres)
    ).create_cluster(8)
    workload.cluster.run_checked("backup", "restore", directory + "/backup")
    workload.cluster.run_checked(*policy)
    workload.cluster.run_command("projection", "rebuild", "report", "--replace-tables")
    workload.check_totals("restored", 1, 40)
    run_stage([("projection", "rebuild", "totals"), ("cluster", "split", 3)], 1)
    workload.check_streams()
    return 0, len(workload.violations)


run_case(test_projections)
