#!/usr/bin/env python3
"""SUB3. All polls have one limit. A batch is not acknowledged, and its redelivery is shorter because another partition shares the limit.
The remaining records then arrive for the second time with attempt 1. CONTROL=1 sends no record to the other partitions."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def find_violations():
    cluster, path, last_attempts, violations = Fixture(partition_count=8), "/v1/consumer-groups/billing", {}, []
    cluster.call_node(0, path, dict(types=["account"], ackTimeoutMs=1000), "PUT")

    def poll_batch():
        batch = cluster.call_node(0, path + "/poll", dict(limit=100))
        for change in batch["changes"]:
            key = (change["streamId"], change["position"])
            if last_attempts.get(key, 0) >= batch["attempt"]:
                violations.append(
                    "Record %s: expected an attempt above %d on redelivery, got %d"
                    % (key, last_attempts[key], batch["attempt"])
                )
            last_attempts[key] = batch["attempt"]
        return batch

    for round_index in range(5):
        cluster.call_node(
            0, "/v1/signals/account", dict(signals=[dict(create_operation(), key="a") for _ in range(90)])
        )
        assert len(poll_batch()["changes"]) == 90
        if not IS_CONTROL:
            cluster.call_node(
                0,
                "/v1/signals/account",
                dict(signals=[dict(create_operation(), key="other%d" % index) for index in range(100)]),
            )
        time.sleep(1.5)
        while (batch := poll_batch())["receipt"]:
            cluster.call_node(0, path + "/ack", dict(receipt=batch["receipt"]))
    log_message("%d of 450 redelivered records had no higher attempt" % len(violations))
    return violations[:3]


run_script(find_violations)
