#!/usr/bin/env python3
"""A takeover's mismatch report quotes a workflow's data, and keeps it after that workflow's deletion and a purge.

MODE=revert (default): the shadow reverts the takeover; the list of generations, which is never deleted, keeps the report.
MODE=refusal: the preparation refuses the takeover; the rollout's outcome keeps the report.
CONTROL=1 omits the takeover.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *

MODE = os.environ.get("MODE", "revert")
OWNER = "Alice-Miller-IBAN-DE89370400440532013000"


def reproduce():
    cluster = start_application(ON_OPEN="context.emitEvent(new Statement(open.owner()));")
    changed = build_release("changed", ON_OPEN='context.emitEvent(new Statement("Dear " + open.owner()));')

    def request_takeover():
        return cluster.call_api("/v1/deployments?takeover&requestId=takeover-1", open(changed, "rb").read())

    if MODE == "revert" and not IS_CONTROL:
        cluster.run_checked("deploy", "--takeover", changed)
    wait_until(
        lambda: cluster.call_api(
            "/v1/workflows/wallet/a/signals",
            {"requestId": "1", "type": "Open", "schemaVersion": 1, "data": {"owner": OWNER}},
        )[0]
        == 200,
        60,
        "an applied signal",
    )
    if MODE == "refusal" and not IS_CONTROL:
        assert request_takeover()[0] != 200, "Expected a refused takeover"
    cluster.send_signal("wallet/a", "Close")
    cluster.run_checked("workflow", "delete", "wallet/a", "--yes")
    log_message(cluster.run_checked("cluster", "purge").splitlines()[-1])
    outputs = {
        "release history": cluster.run_command("release", "history", "wallet")[1],
        "GET generations": json.dumps(cluster.call_api("/v1/applications/wallet/generations")[1]),
        "GET applications": json.dumps(cluster.call_api("/v1/applications")[1]),
    }
    if MODE == "refusal" and not IS_CONTROL:
        outputs["repeated deploy"] = json.dumps(request_takeover()[1])
    sources = [name for name, output in outputs.items() if OWNER in output]
    for name in sources[:1]:
        log_message(name + ":", outputs[name])
    files = cluster.list_files_containing(OWNER)
    return (
        not files and not sources,
        "no data file and no response has " + OWNER,
        "files: %s; responses: %s" % (files or "none", sources or "none"),
    )


run_reproduction(reproduce)
