#!/usr/bin/env python3
"""A backup of feature level 2 keeps format version 1, so its restore into a level 1 cluster fails halfway.

Usage: SCRIPT INSTALLATION PREVIOUS_INSTALLATION (the unpacked release 0.1.0, also as an environment variable).
This is the way back after `finalize-upgrade`: a new 0.1.0 cluster, and `backup restore`, which selects the
latest backup by default. That one must be refused before anything changes, so that backup 1, from before
the finalization, can then be restored. CONTROL=1 omits the deletion that backup 2 holds.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *


def run_test(installation, directory):
    previous = get_previous_installation()
    source = Cluster(installation, directory + "/source", BASE_PORT, 1).create_cluster(2, previous)
    for key in "ab":
        epoch = source.call_checked("/v1/streams/ledger/%s/handoff" % key, {"owner": "test"})["epoch"]
        source.call_checked(
            "/v1/streams/ledger/%s/records" % key,
            {
                "epoch": epoch,
                "expectedPosition": 0,
                "records": [{"requestId": "r1", "type": "Debited", "schemaVersion": 1, "data": {}}],
            },
        )
    source.replace_build(0, installation)
    backups = directory + "/backups"
    source.run_checked("backup", "create", backups)
    source.run_checked("cluster", "finalize-upgrade")
    if not IS_CONTROL:
        source.run_checked("stream", "delete", "ledger/a", "--yes")
    source.run_checked("backup", "create", backups)
    source.kill_nodes()

    target = Cluster(previous, directory + "/target", BASE_PORT + 5, 1).create_cluster(2)
    exit_status, output = target.run_command("backup", "restore", backups, installation=installation)
    if exit_status != 0:
        exit_status, output = target.run_command("backup", "restore", backups, "--number", 1, installation=installation)
    expected = "backup 2 is restored, or is refused and backup 1 is restored"
    return expected, expected if exit_status == 0 else output


run_case(run_test)
