#!/usr/bin/env python3
"""After a restore into more partitions (512, on 8 nodes) than a completed import has buckets (256), half of them lack its state.

Their closed workflows cannot be deleted (IMPORT_UNFINISHED), and those that had no ImportCompleted at the time of the
backup never get it, so their timers never start. CONTROL=1 restores into 256 partitions. A refused restore is accepted.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *

ROW_COUNT = int(os.environ.get("ROW_COUNT", 16000))


def reproduce():
    cluster = start_application()
    for row_id in range(ROW_COUNT):
        append_change("r", None, {"id": row_id, "status": "OPEN"})
    wait_until_verified(cluster, start_importer(cluster))
    cut_over_change_log(cluster)
    cluster.run_checked("backup", "create", WORK_DIRECTORY + "/backup")
    cluster.stop_cluster()
    log_message("The backup is complete")
    restored = Cluster(
        4 if IS_CONTROL else 8, name="restored", port_offset=1, java_options="-Xmx512m", worker_heap="256m"
    )
    restored.start_cluster(256 if IS_CONTROL else 512)
    exit_code, output = restored.run_logged("backup", "restore", WORK_DIRECTORY + "/backup", timeout_seconds=400)
    expected = "40 of 40 closed workflows deleted; 0 workflows without ImportCompleted"
    if exit_code == 1 and "bucket" in output:
        return True, expected, "the restore was refused"
    assert exit_code == 0, "backup restore: expected exit code 0, got %s" % exit_code
    log_message("Import phase:", get_import_status(restored).get("phase"))

    stream_ids = ["claim/legacy:%d" % row_id for row_id in range(40)]
    for stream_id in stream_ids:
        restored.send_signal(stream_id, "Close")
    reasons = [restored.delete_workflow(stream_id)[1].get("reason") for stream_id in stream_ids]
    deleted_count = sum(restored.is_deleted(stream_id) for stream_id in stream_ids)
    log_message("Deleted:", deleted_count, "refusals:", set(filter(None, reasons)))

    def count_uncompleted():
        count, query = 0, ""
        while query is not None:
            page = restored.call_checked("/v1/workflows?type=claim&limit=10000" + query)
            count += sum(head["position"] == 0 for head in page["workflows"])
            query = page["cursor"] and "&cursor=" + page["cursor"]
        log_message("Workflows without ImportCompleted:", count)
        return count

    counts = [count_uncompleted()]
    while counts[-1] > 0 and (len(counts) < 4 or counts[-4] != counts[-1]):
        time.sleep(15)
        counts.append(count_uncompleted())
    return (
        deleted_count == 40 and counts[-1] == 0,
        expected,
        "%d deleted, refusals %s; %d of %d without ImportCompleted"
        % (deleted_count, set(filter(None, reasons)) or "none", counts[-1], ROW_COUNT),
    )


run_reproduction(reproduce)
