#!/usr/bin/env python3
"""The streams of an abandoned import can be neither cancelled nor deleted, so their data can never be erased.

MODE=abandon (default) uses `import abort --abandon`. MODE=restore restores a backup that was taken during the import.
CONTROL=1 completes the import instead.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *

MODE = os.environ.get("MODE", "abandon")


def reproduce():
    cluster = start_application()
    for row_id in range(1, 21):
        append_change("r", None, {"id": row_id, "status": "OPEN", "holder": "holder-%d" % row_id})
    importer = start_importer(cluster)
    wait_until_verified(cluster, importer)
    if IS_CONTROL:
        cut_over_change_log(cluster)
    elif MODE == "abandon":
        cluster.run_checked("import", "abort", "--abandon")
    if MODE == "restore":
        cluster.run_checked("backup", "create", WORK_DIRECTORY + "/backup")
        importer.kill()
        cluster.stop_cluster()
        cluster = Cluster(name="restored", port_offset=3).start_cluster()
        cluster.run_checked("backup", "restore", WORK_DIRECTORY + "/backup")
    log_message("Import phase:", get_import_status(cluster)["phase"])
    cluster.run_logged("workflow", "cancel", "claim/legacy:1")
    exit_code, output = cluster.run_logged("workflow", "delete", "claim/legacy:1", "--yes")
    if exit_code != 0:
        cluster.run_logged("stream", "delete", "claim/legacy:1", "--yes")
    return (
        cluster.is_deleted("claim/legacy:1"),
        "claim/legacy:1 is deleted",
        "delete: exit code %s: %s" % (exit_code, output),
    )


run_reproduction(reproduce)
