#!/usr/bin/env python3
"""A keyed projection changes its type, and the new version fails in one partition. The other partition has deleted a
stream of the earlier type. It splits, and every row read fails.

CONTROL=1 deletes nothing.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../sources/lib"))
from reporting import *
import hashlib


def sort_by_slot(stream_type):
    stream_ids = ["%s/%d" % (stream_type, key) for key in range(20)]
    return sorted(stream_ids, key=lambda stream_id: hashlib.sha256(stream_id.encode()).digest())


def check_reads(product_directory):
    fixture = Fixture(product_directory, 3, 2)
    stream_id = sort_by_slot("payment")[-1]
    fixture.append_record(stream_id)
    fixture.append_record(sort_by_slot("refund")[0])
    fixture.deploy_release("first", KEYED_SOURCE % 'type = "payment", version = 1')
    assert fixture.wait_for_record(stream_id)[0] == 0
    if not CONTROL:
        fixture.cluster.run_checked("stream", "delete", stream_id, "--yes")
    faulty_source = KEYED_SOURCE.replace('"all"', '"all".substring(9)')
    fixture.deploy_release("second", faulty_source % 'type = "refund", version = 2')
    fixture.cluster.run_checked("cluster", "split", 2)
    time.sleep(10)
    status, view = fixture.cluster.call_api("/v1/projections/report/rows/all", timeout_seconds=20)
    return status == 200 and view["rows"][0]["value"]["amount"] == 1, "the total 1", view


run_reproduction(check_reads)
