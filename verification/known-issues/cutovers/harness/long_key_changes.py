#!/usr/bin/env python3
"""Pages through /v1/changes with long keys on many partitions while streams are appended to and deleted. Checks order,
completeness, the watermarks' monotonicity and the cursor's length."""
import concurrent.futures, os, random, sys, uuid

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "clients", "lib"))
from cluster import *
from reproduction import *


def check_changes(product_directory):
    cluster = Cluster(product_directory, create_work_directory("cursor"), BASE_PORT, node_count=1).start_cluster(64)
    stream_ids = ["shipment/" + str(uuid.uuid4()).ljust(1000, "x") for _ in range(200)]
    epochs, counts, deleted = {}, dict.fromkeys(stream_ids, 0), set()

    def append_records(stream_id):
        path = "/v1/streams/" + stream_id
        if stream_id not in epochs:
            epochs[stream_id] = require_success(cluster.call_api(path + "/handoff", {"owner": "writer"}))["epoch"]
        start = counts[stream_id]
        records = [
            {"requestId": "r%d" % index, "type": "Scanned", "schemaVersion": 1, "data": {}}
            for index in range(start, start + 150)
        ]
        body = {"epoch": epochs[stream_id], "expectedPosition": start, "records": records}
        require_success(cluster.call_api(path + "/records", body))
        counts[stream_id] += len(records)

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(append_records, stream_ids))
    positions, notices, cursor, errors, max_length = dict.fromkeys(stream_ids, 0), [], "", [], 0
    for page_index in range(2000):
        if 0 < page_index < 60:
            append_records(random.choice([stream_id for stream_id in stream_ids if stream_id not in deleted]))
            stream_id = random.choice([stream_id for stream_id in stream_ids if stream_id not in deleted])
            connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT)
            connection.request("DELETE", "/v1/streams/" + stream_id)
            assert connection.getresponse().status == 200
            deleted.add(stream_id)
        page = require_success(cluster.call_api("/v1/changes?cursor=" + cursor))
        cursor = page["cursor"]
        max_length = max(max_length, len(cursor))
        for change in page["changes"]:
            stream_id, record = change.get("streamId") or change.get("stream"), change.get("record", change)
            if record["kind"] == "DELETED":
                notices.append(stream_id)
            else:
                if record["position"] != positions[stream_id] or stream_id in notices:
                    errors.append((stream_id[:20], record["position"], positions[stream_id]))
                positions[stream_id] = record["position"] + 1
        if page_index >= 60 and page["caughtUp"]:
            break
    errors += [
        stream_id[:20]
        for stream_id in stream_ids
        if stream_id not in deleted and positions[stream_id] != counts[stream_id]
    ]
    is_correct = not errors and sorted(notices) == sorted(deleted) and page["caughtUp"]
    return is_correct, "each change once", (page_index, max_length, errors[:5], len(notices), len(deleted))


run_reproduction(check_changes)
