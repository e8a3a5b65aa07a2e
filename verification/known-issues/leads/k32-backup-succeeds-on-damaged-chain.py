#!/usr/bin/env python3
"""`backup create` exits 0 on top of an earlier file with a flipped bit, so the new backup cannot be restored.

With CONTROL=1 no file is damaged. A correct product fails the command, or writes a backup that verifies.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def run_test(installation, directory):
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    epoch = cluster.call_checked("/v1/streams/ledger/a/handoff", {"owner": "writer"})["epoch"]

    def append_records(start):
        records = [
            {"requestId": "r%d" % index, "type": "Debited", "schemaVersion": 1, "data": {"note": os.urandom(50).hex()}}
            for index in range(start, start + 1000)
        ]
        cluster.call_checked(
            "/v1/streams/ledger/a/records", {"epoch": epoch, "expectedPosition": start, "records": records}
        )

    append_records(0)
    backup_directory = directory + "/backup"
    cluster.run_checked("backup", "create", backup_directory)
    if not IS_CONTROL:
        path = max(filter(os.path.isfile, glob.glob(backup_directory + "/**", recursive=True)), key=os.path.getsize)
        with open(path, "r+b") as file:
            content = bytearray(file.read())
            content[len(content) // 2] ^= 1
            file.seek(0)
            file.write(content)
    append_records(1000)
    create_status = cluster.run_command("backup", "create", backup_directory)[0]
    verify_status = cluster.run_command("backup", "verify", backup_directory)[0]
    return (
        create_status != 0 or verify_status == 0,
        "backup create fails, or backup verify exits 0",
        "backup create exits %d, and backup verify exits %d" % (create_status, verify_status),
    )


run_case(run_test)
