#!/usr/bin/env python3
"""Deploys, rollbacks and rebuilds at random delays after a change of projection version, under load. None may be refused or lost."""
import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../lib")
from workload import *


def test_rollouts(installation, directory):
    generator = random.Random(int(os.environ.get("SEED", 1)))
    postgres = Postgres(directory, BASE_PORT + 9)
    cluster = Cluster(
        installation, directory, BASE_PORT, int(os.environ.get("NODE_COUNT", 1)), create_secrets(postgres)
    ).create_cluster(4)
    jars = {
        number: open(
            build_jar(
                PREVIOUS_INSTALLATION,
                directory,
                "v%d" % number,
                create_ledger_source(1, mark="m%d" % number, projection_version=number),
            ),
            "rb",
        ).read()
        for number in (1, 2, 3)
    }
    cluster.call_checked("/v1/deployments", jars[1])
    workload, stack = Workload(cluster, postgres, delay_seconds=0.1), [1]
    for round_index in range(int(os.environ.get("ROUND_COUNT", 5))):
        workload.start_load()
        for _ in range(8):
            time.sleep(generator.choice([0, 0.3, 0.6, 1, 1.5, 2.5]) + generator.random() * 0.3)
            if len(stack) == 3 or (len(stack) > 1 and generator.random() < 0.5):
                response = cluster.call_api("/v1/applications/ledger/rollback", {})
                next_stack = stack[:-1]
            else:
                response = cluster.call_api("/v1/deployments", jars[stack[-1] + 1])
                next_stack = stack + [stack[-1] + 1]
            log_message(next_stack, response.get("generation"), response.get("code", ""))
            if "code" in response:
                workload.report_violation("refused: %s" % response)
            else:
                stack = next_stack
        workload.stop_load()
        if (marks := workload.probe_handlers()) != {1: "m%d" % stack[-1]}:
            workload.report_violation("expected handler %d, found %s" % (stack[-1], marks))
        workload.check_totals("round %d" % round_index, stack[-1], 30)
    return 0, len(workload.violations)


run_case(test_rollouts)
