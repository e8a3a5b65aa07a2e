#!/usr/bin/env python3
"""Version 1 of a keyed projection has stopped at a record on which it throws, and its rows are still readable. Version 2
fixes that, but waits in one partition, which has deleted a stream. The other partition splits, and every row read fails.

CONTROL=1 omits the split.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../sources/lib"))
from reporting import *
import hashlib

STREAM_IDS = ["payment/%d" % key for key in range(20)]
FAULTY_SOURCE = KEYED_SOURCE.replace(
    "{ rows.mergeRow", '{ if (record.streamId().contains("new")) throw new IllegalStateException(); rows.mergeRow'
)


def compute_hash(stream_id):
    return hashlib.sha256(stream_id.encode()).digest()


def read_total(cluster):
    status, view = cluster.call_api("/v1/projections/report/rows/all", timeout_seconds=20)
    if status != 200:
        return "HTTP %d %s" % (status, view["message"])
    return view["rows"][0]["value"]["amount"] if view["rows"] else 0


def check_reads(product_directory):
    fixture = Fixture(product_directory, 3, 2)
    cluster = fixture.cluster
    for stream_id in STREAM_IDS:
        fixture.append_record(stream_id)
    fixture.deploy_release("first", FAULTY_SOURCE % 'type = "payment", version = 1')
    wait_until(lambda: read_total(cluster) == len(STREAM_IDS), 60, "current rows")
    cluster.run_checked("stream", "delete", min(STREAM_IDS, key=compute_hash), "--yes")
    fixture.append_record(max(("payment/new%d" % key for key in range(20)), key=compute_hash))
    wait_until(lambda: fixture.read_partitions()[1].get("error"), 60, "a stopped build in partition 2")
    fixture.deploy_release("second", KEYED_SOURCE % 'type = "payment", version = 2')
    wait_until(lambda: fixture.read_partitions()[0].get("error"), 60, "a refused build in partition 1")
    time.sleep(3)
    assert read_total(cluster) == len(STREAM_IDS), "Expected readable rows before the split"
    if not CONTROL:
        log_message(cluster.run_checked("cluster", "split", 2))
    time.sleep(15)
    total = read_total(cluster)
    log_message(fixture.read_partitions())
    return total == len(STREAM_IDS), "the total %d" % len(STREAM_IDS), total


run_reproduction(check_reads)
