#!/usr/bin/env python3
"""The link to one node has a round-trip time of 1.6 s, and another node gets continuous appends. Each page of
/v1/changes ends before the slow partitions have answered, so their records are never delivered.

CONTROL=1 omits the continuous appends.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../leads/lib"))
from delay_proxy import DelayProxy
from fixture import *
import itertools

PROXY_OFFSET = 10
TIMEOUT_SECONDS = 30
STREAM_IDS = ["order/%d" % index for index in range(16)]


def run_test(installation, directory):
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, advertise_offset=PROXY_OFFSET)
    proxy = DelayProxy(cluster.ports, PROXY_OFFSET)
    cluster.create_cluster(4)
    epochs = {
        stream_id: cluster.call_checked("/v1/streams/%s/handoff" % stream_id, {"owner": "writer"})["epoch"]
        for stream_id in STREAM_IDS
    }

    def append_record(stream_id, position):
        """Returns the duration in seconds."""
        start_time = time.monotonic()
        record = {"requestId": "r%d" % position, "type": "Placed", "schemaVersion": 1, "data": {}}
        body = {"epoch": epochs[stream_id], "expectedPosition": position, "records": [record]}
        cluster.call_checked("/v1/streams/%s/records" % stream_id, body)
        return time.monotonic() - start_time

    proxy.delay_seconds_by_port[cluster.ports[2]] = 0.8
    durations = {stream_id: append_record(stream_id, 0) for stream_id in STREAM_IDS}
    assert max(durations.values()) > 1.6, "Expected a partition behind the slow link, found %s" % durations
    stopped = threading.Event()

    def append_continuously():
        for position in itertools.takewhile(lambda _: not stopped.wait(0.01), itertools.count(1)):
            append_record(min(durations, key=durations.get), position)

    if not IS_CONTROL:
        threading.Thread(target=append_continuously, daemon=True).start()
    missing_ids, cursor, deadline = set(STREAM_IDS), "", time.monotonic() + TIMEOUT_SECONDS
    while missing_ids and time.monotonic() < deadline:
        # Each page then starts with a change of the fast partition.
        time.sleep(1)
        page = cluster.call_checked("/v1/changes?types=order&waitMs=1000&cursor=" + urllib.parse.quote(cursor))
        missing_ids -= {change["streamId"] for change in page["changes"]}
        cursor = page["cursor"]
    stopped.set()
    return (
        not missing_ids,
        "a record of each of %d streams within %d s" % (len(STREAM_IDS), TIMEOUT_SECONDS),
        "%d streams are missing" % len(missing_ids),
    )


run_case(run_test)
