#!/usr/bin/env python3
"""GET /v1/changes returns a cursor that the node itself refuses, because it exceeds the 32 KiB request line.

The cursor has one entry per partition, and each entry holds a whole stream ID while the subscriber has a backlog.
Here 64 partitions hold streams with keys of 1,000 characters (the limit is 1,024). With CONTROL=1 the keys have 36.
"""
import concurrent.futures, os, sys, uuid

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *
from reproduction import *

PARTITION_COUNT, STREAM_COUNT, RECORD_COUNT = 64, 128, 450
KEY_LENGTH = 36 if CONTROL else 1000


def write_stream(cluster, stream_id):
    epoch = require_success(cluster.call_api("/v1/streams/%s/handoff" % stream_id, {"owner": "writer"}))["epoch"]
    records = [
        {"requestId": "r%d" % index, "type": "Scanned", "schemaVersion": 1, "data": {}} for index in range(RECORD_COUNT)
    ]
    require_success(
        cluster.call_api(
            "/v1/streams/%s/records" % stream_id, {"epoch": epoch, "expectedPosition": 0, "records": records}
        )
    )


def reproduce(product_directory):
    cluster = Cluster(product_directory, create_work_directory("cursor"), BASE_PORT, node_count=1).start_cluster(
        PARTITION_COUNT
    )
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(
            pool.map(
                lambda _: write_stream(cluster, "shipment/" + str(uuid.uuid4()).ljust(KEY_LENGTH, "x")),
                range(STREAM_COUNT),
            )
        )
    expected_count, change_count, cursor = STREAM_COUNT * RECORD_COUNT, 0, ""
    expected = "all %d records, by passing each page's cursor to the next request" % expected_count
    while change_count < expected_count:
        status, page = cluster.call_api("/v1/changes?types=shipment&cursor=" + cursor)
        if status != 200:
            return (
                False,
                expected,
                "%d records; then HTTP %d %s for the returned cursor of %d characters"
                % (change_count, status, page, len(cursor)),
            )
        change_count, cursor = change_count + len(page["changes"]), page["cursor"]
        log_message("%d records, cursor of %d characters" % (change_count, len(cursor)))
    return change_count == expected_count, expected, "%d records" % change_count


run_reproduction(reproduce)
