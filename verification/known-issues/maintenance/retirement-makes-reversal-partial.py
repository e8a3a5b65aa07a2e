#!/usr/bin/env python3
"""After `release retire` of an unrelated release, the automatic reversal of a takeover keeps the faulty release current.

Its effect handlers continue to run. CONTROL=1 omits the retirement.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *
import hashlib


def reproduce():
    start_bank()
    cluster = start_application()
    with open(WORK_DIRECTORY + "/first.jar", "rb") as file:
        unused_release = hashlib.sha256(file.read()).hexdigest()
    cluster.run_checked("deploy", build_release("second", VERSION=2))
    cluster.send_signal("wallet/a", "Open", owner="owner")
    faulty_source = create_source(
        VERSION=2, ON_CREDIT='if (credit.cents() > 500) context.emitEvent(new Statement("large"));'
    )
    cluster.run_checked(
        "deploy",
        build_jar("faulty", faulty_source.replace('"charged"', '"charged by the faulty release"')),
        "--takeover",
    )
    if not IS_CONTROL:
        exit_code, output = cluster.run_logged("release", "retire", unused_release)
        if exit_code == 1 and "CONFLICT" in output:
            return True, "a whole reversal, or a refusal of the retirement", output
        assert exit_code == 0, "Expected exit code 0 from the retirement, found %s" % exit_code
    credit = {"requestId": "credit", "type": "Credit", "schemaVersion": 1, "data": {"cents": 1000}}
    wait_until(
        lambda: cluster.call_api("/v1/workflows/wallet/a/signals", credit)[0] == 200, 60, "the reversal of the takeover"
    )
    wait_until(
        lambda: not cluster.call_checked("/v1/applications")["applications"][0].get("rollout"),
        60,
        "the end of the rollout",
    )
    cluster.send_signal("wallet/a", "Charge", close=False)
    entries = wait_until(lambda: cluster.query_workflow("wallet/a")["state"]["entries"][1:], 60, "the effect's result")
    log_message(cluster.run_checked("release", "history", "wallet"))
    return entries == ["charged"], ["charged"], entries


run_reproduction(reproduce)
