#!/usr/bin/env python3
"""Two of four nodes are down, so 128 of 256 partitions lack a quorum. A subscriber must still get the records of the others.

CONTROL=1 has the same outage with 64 partitions, of which 32 lack a quorum.
"""

# Intermittent: it depends on the speed of the machine.
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *
from dense_cluster import create_dense_cluster

DELIVERY_TIMEOUT_SECONDS = 30
RECORD_COUNT = 12


def test_subscription(installation, directory):
    cluster = create_dense_cluster(Cluster, installation, directory, 4, 64 if IS_CONTROL else 256)
    cluster.deploy_source("probe", LatencyProbe.SOURCE)
    cursor = cluster.call_checked("/v1/changes?types=probe&from=latest")["cursor"]
    status = cluster.call_checked("/v1/cluster")
    index_by_id = {
        node["node"]["nodeId"]: cluster.ports.index(int(node["node"]["address"].split(":")[1]))
        for node in status["nodes"]
    }
    voters = [
        index_by_id[node_id]
        for group in status["groups"]
        if group["group"]["groupId"] == 0
        for node_id in group["group"]["replicaNodeIds"]
    ]
    # The metadata group keeps its quorum.
    for index in (voters[0], next(index for index in range(4) if index not in voters)):
        cluster.kill_node(index)
    port = cluster.ports[voters[1]]
    time.sleep(6)
    unavailable_count = sum(not group["available"] for group in cluster.call_checked("/v1/cluster")["groups"])

    def is_available(key):
        return (
            send_request(
                port,
                "/v1/workflows/probe/%d/signals" % key,
                create_signal("first", "Ping", {"text": ""}),
                timeout_seconds=3,
            )[0]
            == 200
        )

    keys = [key for key, result in enumerate(map_concurrently(is_available, range(60), 60)) if result][:RECORD_COUNT]
    if len(keys) < RECORD_COUNT:
        raise RuntimeError("Expected %d workflows in available partitions, found %d" % (RECORD_COUNT, len(keys)))
    expected = "each record of an available partition is delivered within %d s" % DELIVERY_TIMEOUT_SECONDS
    delays = []
    for key in keys:
        position = cluster.send_signal("probe/%d" % key, "second", "Ping", {"text": ""})["position"]
        start_time, outcomes = time.monotonic(), []
        while True:
            http_status, page = send_request(port, "/v1/changes?types=probe&waitMs=1000", {"cursor": cursor})
            outcomes.append(page.get("code") or len(page["changes"]))
            cursor = page.get("cursor", cursor)
            if any(
                (change["streamId"], change["position"]) == ("probe/%d" % key, position)
                for change in page.get("changes", [])
            ):
                break
            if time.monotonic() - start_time > DELIVERY_TIMEOUT_SECONDS:
                read_status = send_request(port, "/v1/streams/probe/%d" % key)[0]
                return (
                    False,
                    expected,
                    (
                        "%d partitions are unavailable; probe/%d is readable (HTTP %d), but its record was not delivered; record counts or errors of the pages: %s; earlier delays: %s"
                        % (unavailable_count, key, read_status, outcomes, delays)
                    ),
                )
        delays.append(round(time.monotonic() - start_time, 1))
    return True, expected, "%d partitions are unavailable; delays: %s" % (unavailable_count, delays)


run_case(test_subscription)
