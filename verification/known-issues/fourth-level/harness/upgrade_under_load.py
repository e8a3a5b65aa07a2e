#!/usr/bin/env python3
"""A 0.3.0 cluster with a ramp and an unfinalized takeover upgrades under load and faults, finalizes, and rolls its deploys back."""
import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../lib")
from workload import *


def test_upgrade(installation, directory):
    generator, old = random.Random(int(os.environ.get("SEED", 1))), PREVIOUS_INSTALLATION
    postgres = Postgres(directory, BASE_PORT + 9)
    cluster = Cluster(installation, directory, BASE_PORT, environment=create_secrets(postgres)).create_cluster(4, old)
    jars = {
        name: build_jar(old, directory, name, create_ledger_source(**options))
        for name, options in dict(
            first=dict(version=1), takeover=dict(version=1, mark="t", refactoring=1), ramp=dict(version=2, mark="r")
        ).items()
    }
    cluster.run_checked("deploy", jars["first"], installation=old)
    workload, installations = Workload(cluster, postgres), {index: old for index in range(3)}

    def check_stage(stage, expected_marks):
        workload.stop_load()
        if (marks := workload.probe_handlers()) != expected_marks:
            workload.report_violation("%s: expected the handlers %s, found %s" % (stage, expected_marks, marks))
        workload.check_totals(stage, 1)
        workload.start_load()

    workload.start_load()
    time.sleep(3)
    cluster.run_checked("deploy", jars["takeover"], "--takeover", installation=old)
    cluster.run_checked("deploy", jars["ramp"], "--ramp", 50, installation=old)
    time.sleep(3)
    check_stage("0.3.0", {1: "t", 2: "r"})
    for index, build in [(0, installation), (1, installation), (0, old), (2, installation), (0, installation)]:
        cluster.replace_build(index, build)
        installations[index] = build
        inject_fault(cluster, generator, installations, postgres)
        if os.environ.get("SPLIT") and index == 1:
            cluster.run_command("cluster", "split", 1)
        check_stage("node %d" % index, {1: "t", 2: "r"})
    cluster.run_checked("cluster", "finalize-upgrade")
    inject_fault(cluster, generator)
    check_stage("finalized", {1: "t", 2: "r"})
    cluster.run_checked("rollback", "ledger")
    check_stage("first rollback", {1: "t", 2: "t"})
    inject_fault(cluster, generator)
    cluster.run_checked("rollback", "ledger", "--undo", 2)
    check_stage("second rollback", {1: "a", 2: "a"})
    cluster.run_checked("projection", "rebuild", "totals")
    cluster.run_checked("projection", "rebuild", "report")
    workload.stop_load()
    workload.check_totals("end", 1)
    workload.check_streams()
    cluster.run_checked("replay")
    cluster.run_checked("cluster", "scrub")
    return 0, len(workload.violations)


run_case(test_upgrade)
