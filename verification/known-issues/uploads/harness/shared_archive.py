#!/usr/bin/env python3
"""A cluster deletes half of its archived workflows, while a restored copy archives the same IDs at the same URL.
The later searches must remove late files of the deleted workflows, and no other history."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../retention/lib"))
from wallets import *

STREAM_IDS = ["wallet/%d" % index for index in range(120)]


def reproduce():
    original, archive, backup = start_application(), create_directory("archive"), WORK_DIRECTORY + "/backup"
    for stream_id in STREAM_IDS:
        close_new_wallet(original, stream_id)
    expected = {key: original.read_records(key) for key in STREAM_IDS}
    original.run_checked("backup", "create", backup)
    restored = Cluster(name="restored", port_offset=5).start_cluster(4)
    restored.run_checked("backup", "restore", backup)

    def archive_workflows(cluster):
        cluster.run_checked("retention", "set", "wallet", "--closed-after", "1s", "--archive", "file://" + archive)
        wait_until(lambda: all(map(cluster.is_deleted, STREAM_IDS)), 120, "an expiry")

    archive_workflows(original)
    paths = glob.glob(archive + "/**/*.gz", recursive=True)
    for stream_id in STREAM_IDS[1::2]:
        original.call_checked("/v1/workflows/" + stream_id, method="DELETE")
    archive_workflows(restored)
    late_paths = [path for path in paths if not os.path.exists(path)]
    assert len(late_paths) == 60, "Expected 60 deleted files, found %d" % len(late_paths)
    for path in late_paths:
        open(path, "w").close()
    is_swept = poll_until(lambda: not any(map(os.path.exists, late_paths)), 270)
    problems = [] if is_swept else ["late files remain"]
    for cluster, stream_ids in ((original, STREAM_IDS[::2]), (restored, STREAM_IDS)):
        problems += [key for key in stream_ids if cluster.read_records(key, True) != expected[key]]
    return not problems, "no problem", problems


run_reproduction(reproduce)
