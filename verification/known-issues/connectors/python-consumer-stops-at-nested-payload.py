#!/usr/bin/env python3
"""A payload of 990 nested arrays is accepted, and then ends every Python consumer of its group with RecursionError.
The client returns no receipt, so the batch cannot be skipped. CONTROL=1 nests 900 arrays."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def test_consumer(cluster):
    sys.path.insert(0, glob.glob(cluster.installation + "/clients/*.whl")[0])
    import pinlog

    cluster.start_cluster(1, 1)
    depth = 900 if IS_CONTROL else 990
    epoch = cluster.call_checked("/v1/streams/scan/a/handoff", {"owner": "writer"})["epoch"]
    for position, data in enumerate(["[" * depth + "]" * depth, "{}"]):
        cluster.call_checked(
            "/v1/streams/scan/a/records",
            (
                '{"epoch": %d, "expectedPosition": %d, "records": [{"requestId": "r%d", "type": "Scanned",'
                ' "schemaVersion": 1, "data": %s}]}' % (epoch, position, position, data)
            ).encode(),
        )
    client, stop, positions, errors = pinlog.Client(cluster.environment["PINLOG_ADDRESS"]), threading.Event(), [], []
    client.put_consumer_group("billing", ["scan"], ack_timeout_seconds=1)

    def handle_batch(batch):
        positions.extend(change["position"] for change in batch["changes"])
        stop.set()

    while not positions and len(errors) < 3:
        try:
            pinlog.run_consumer(client, "billing", handle_batch, stop=stop)
        except RecursionError as error:
            errors.append(type(error).__name__)
    return positions == [0, 1], "positions [0, 1]", "positions %s, errors %s" % (positions, errors)


run_test(test_consumer)
