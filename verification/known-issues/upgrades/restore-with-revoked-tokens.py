#!/usr/bin/env python3
"""Restores a backup with token revocations onto a node that keeps its security directory.

MODE=old-command (default): `backup restore` of 0.2.0 exits 0 at feature level 3, and the revoked token works again.
It needs the unpacked release 0.2.0 in PREVIOUS_INSTALLATION. CONTROL=1 restores with the current command.
MODE=revoked-admin: the backup has the revocation of the token `admin`, with which the new cluster is initialized and
restored. The restore revokes its own token and stops halfway. CONTROL=1 restores with the other admin token.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../stress/lib"))
from cluster import *

IS_ADMIN_REVOKED = os.environ.get("MODE") == "revoked-admin"


def reproduce(product_directory, directory, base_port, is_control):
    options = dict(node_count=1, is_secured=True, store_heap="384m", worker_heap="256m")
    original = Cluster(product_directory, directory + "/original", base_port, **options).start_cluster(1)
    epoch = original.call_checked("/v1/streams/ledger/a/handoff", {"owner": "billing"})["epoch"]
    # The restore must outlast the interval of 1 s at which a node polls the revocations.
    for position in range(100 if IS_ADMIN_REVOKED else 1):
        record = create_signal("r%d" % position, "Paid", {"note": os.urandom(500_000).hex()})
        original.call_checked(
            "/v1/streams/ledger/a/records", {"epoch": epoch, "expectedPosition": position, "records": [record]}
        )
    token = original.create_token("second", "admin")
    if IS_ADMIN_REVOKED:
        original.admin_token = token
    original.run_checked("token", "revoke", "admin" if IS_ADMIN_REVOKED else "second")
    original.run_checked("backup", "create", directory + "/backup")
    original.stop_cluster()

    shutil.copytree(directory + "/original/security", directory + "/restored/security")
    restored = Cluster(product_directory, directory + "/restored", base_port + 3, **options).start_cluster(1)
    if not IS_ADMIN_REVOKED and not is_control:
        restored.launcher = os.environ["PREVIOUS_INSTALLATION"] + "/bin/pinlog"
    exit_code, output = restored.run_command(
        "backup", "restore", directory + "/backup", token=token if IS_ADMIN_REVOKED and is_control else None
    )
    log_message("backup restore:", exit_code, output)
    if exit_code != 0 and "Restoring records" not in output:
        return "a complete restore, or a refusal", "a refusal before the first record", True
    time.sleep(3)
    status, response = restored.send_request("/v1/streams/ledger/a", token=token)
    expected_status = 200 if IS_ADMIN_REVOKED else 401
    return (
        "status %d for the token `second`" % expected_status,
        "exit code %d, then status %d %s" % (exit_code, status, response.get("message", "")),
        status == expected_status,
    )


run_reproduction(reproduce)
