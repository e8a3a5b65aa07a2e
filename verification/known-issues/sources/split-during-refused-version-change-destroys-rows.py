#!/usr/bin/env python3
"""One partition has deleted a stream, so a new version of a keyed projection waits there, and the live rows stay. The
other partition splits and discards its live rows: every row read fails from then on. After one deletion in a half, a
rollback does not help either, and only forgetsDeletedStreams, which drops both streams from the totals, ends the outage.

CONTROL=1 omits the split."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from reporting import *
import hashlib

STREAM_IDS = ["payment/%d" % key for key in range(20)]


def get_slot(stream_id):
    return int.from_bytes(hashlib.sha256(stream_id.encode()).digest()[:2], "big")


def read_total(cluster):
    status, view = cluster.call_api("/v1/projections/report/rows/all", timeout_seconds=20)
    return view["rows"][0]["value"]["amount"] if status == 200 else "HTTP %d %s" % (status, view["message"])


def check_reads(product_directory):
    fixture = Fixture(product_directory, 3, 2)
    cluster = fixture.cluster
    for stream_id in STREAM_IDS:
        fixture.append_record(stream_id)
    fixture.deploy_release("first", KEYED_SOURCE % 'type = "payment", version = 1')
    wait_until(lambda: read_total(cluster) == len(STREAM_IDS), 60, "current rows")
    cluster.run_checked("stream", "delete", min(STREAM_IDS, key=get_slot), "--yes")
    fixture.deploy_release("second", KEYED_SOURCE % 'type = "payment", version = 2')
    wait_until(lambda: fixture.read_partitions()[0].get("error"), 60, "a refused build")
    assert read_total(cluster) == len(STREAM_IDS)
    if not CONTROL:
        exit_code, output = cluster.run_command("cluster", "split", 2)
        log_message(exit_code, output)
    time.sleep(15)
    totals = [read_total(cluster)]
    cluster.run_checked("stream", "delete", max(STREAM_IDS, key=get_slot), "--yes")
    cluster.run_checked("rollback", fixture.get_application())
    time.sleep(15)
    totals.append(read_total(cluster))
    log_message(fixture.read_partitions())
    return (
        totals == [len(STREAM_IDS)] * 2,
        "the total %d before and after the rollback" % len(STREAM_IDS),
        "%s; after the rollback: %s" % tuple(totals),
    )


run_reproduction(check_reads)
