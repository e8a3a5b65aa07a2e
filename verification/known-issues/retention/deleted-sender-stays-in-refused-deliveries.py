#!/usr/bin/env python3
"""The ID of a deleted workflow is listed for ever if one of its signals was refused with NOT_FOUND.

The refusal is stored under the receiver, which does not exist and so cannot be deleted. The ID therefore survives the
notice period and a purge. CONTROL=1 sends the signal to an existing receiver, which refuses it and is deleted too.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *

SENDER_ID = "wallet/alice.miller@example.com"


def reproduce():
    cluster = start_application()
    cluster.call_checked("/v1/retention/wallet", {"closedAfterMs": 86400000, "noticePeriodMs": 1000}, "PUT")
    if IS_CONTROL:
        close_new_wallet(cluster, "wallet/payee")
    cluster.send_signal(SENDER_ID, "Open", owner="owner")
    cluster.send_signal(SENDER_ID, "Pay", payee="wallet/payee")
    wait_until(lambda: "SignalFailed" in cluster.list_types(SENDER_ID), 60, "the refusal")
    cluster.send_signal(SENDER_ID, "Close")
    assert cluster.delete_workflow(SENDER_ID)[0] == 200, "Expected the deletion of the sender to succeed"
    log_message("Deleting the receiver:", cluster.delete_workflow("wallet/payee"))
    wait_until(
        lambda: SENDER_ID not in json.dumps(cluster.call_checked("/v1/changes")), 60, "the end of the notice period", 1
    )
    cluster.call_checked("/v1/cluster/purge", {})
    senders = [delivery["sender"] for delivery in cluster.call_checked("/v1/deliveries?refused=true")["deliveries"]]
    files = cluster.list_files_containing(SENDER_ID)
    return (
        not senders and not files,
        "no listing and no file has " + SENDER_ID,
        "refused deliveries of %s; files: %s" % (senders, files or "none"),
    )


run_reproduction(reproduce)
