#!/usr/bin/env python3
"""A purge neither ends nor names a cause while one node of three has too little free space to rewrite a run.

A statvfs mock reports as free on that node half of the size of the run with the deleted stream. CONTROL=1 leaves the free space alone. Needs cc.
A purge that fails with an error about the disk within the timeout is accepted.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *
import base64

TIMEOUT_SECONDS = 60


def reproduce():
    library, free_bytes_path = WORK_DIRECTORY + "/free_space.so", WORK_DIRECTORY + "/free-bytes"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, LIBRARY_DIRECTORY + "/free_space.c", "-ldl"], check=True)
    cluster = Cluster(3)
    cluster.node_environments[2] = {"LD_PRELOAD": library, "FREE_BYTES_PATH": free_bytes_path}
    cluster.start_cluster(1)
    for index in range(32):
        path = "/v1/streams/ledger/%d" % index
        epoch = cluster.call_checked(path + "/handoff", {"owner": "billing"})["epoch"]
        cluster.call_checked(
            path + "/records",
            {
                "epoch": epoch,
                "expectedPosition": 0,
                "records": [
                    {
                        "requestId": "1",
                        "type": "Scanned",
                        "schemaVersion": 1,
                        "dataBase64": base64.b64encode(os.urandom(512 << 10)).decode(),
                    }
                ],
            },
        )
    cluster.run_checked("cluster", "purge")  # Flushes the records to a run.
    run_sizes = {
        os.path.basename(path): os.path.getsize(path)
        for path in glob.glob(cluster.get_data_directory(2) + "/groups/1/*.run")
    }
    log_message("Runs:", run_sizes)
    if not IS_CONTROL:
        with open(free_bytes_path, "w") as file:
            file.write(str(min(size for name, size in run_sizes.items() if "records" in name) // 2))
        time.sleep(3)
    log_message("Disks:", [node.get("disk") for node in cluster.call_checked("/v1/cluster")["nodes"]])
    cluster.call_checked("/v1/streams/ledger/0", method="DELETE")
    exit_code, output = cluster.run_logged("cluster", "purge", timeout_seconds=TIMEOUT_SECONDS)
    return (
        exit_code == 0 or (exit_code == 1 and re.search("disk|space", output, re.IGNORECASE) is not None),
        "the purge succeeds, or fails and names the disk, within %d s" % TIMEOUT_SECONDS,
        "exit code %s; last line: %s" % (exit_code, output.splitlines()[-1]),
    )


run_reproduction(reproduce)
