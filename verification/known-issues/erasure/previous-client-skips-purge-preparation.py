#!/usr/bin/env python3
"""At feature level 3, `cluster purge` of release 0.2.0 succeeds while a rollout's report quotes a deleted workflow.

Needs PREVIOUS_RELEASE set to an unpacked release 0.2.0; scripts/test-known-issues supplies only 0.1.0.
CONTROL=1 purges with the cluster's own build. A refused purge is accepted.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "retention", "lib"))
from wallets import *

OWNER = "Alice-Miller-IBAN-DE89370400440532013000"


def reproduce():
    cluster = start_application(ON_OPEN="context.emitEvent(new Statement(open.owner()));")
    changed = build_release("changed", ON_OPEN='context.emitEvent(new Statement("Dear " + open.owner()));')
    cluster.run_checked("deploy", "--takeover", changed)
    body = {"requestId": "open", "type": "Open", "schemaVersion": 1, "data": {"owner": OWNER}}
    wait_until(lambda: cluster.call_api("/v1/workflows/wallet/a/signals", body)[0] == 200, 60, "an applied signal")
    cluster.send_signal("wallet/a", "Close")
    assert OWNER in cluster.run_checked("release", "history", "wallet"), "Expected the report of a shadow mismatch"
    cluster.run_checked("workflow", "delete", "wallet/a", "--yes")
    if not IS_CONTROL:
        cluster.launcher = os.environ["PREVIOUS_INSTALLATION"] + "/bin/pinlog"
    exit_code, _ = cluster.run_logged("cluster", "purge")
    files = cluster.list_files_containing(OWNER)
    return exit_code != 0 or not files, "no file has " + OWNER, "exit code %s; files: %s" % (exit_code, files or "none")


run_reproduction(reproduce)
