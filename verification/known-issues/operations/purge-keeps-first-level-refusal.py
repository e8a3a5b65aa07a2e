#!/usr/bin/env python3
"""A refusal of feature level 1 survives the expiry of its receiver and a purge at level 3, with the data that it quotes.

MODE=unstarted shows that a receiver which never started, and has only such a refusal, cannot be deleted.
Needs the unpacked release 0.1.0 in PREVIOUS_RELEASE. CONTROL=1 finalizes the upgrade before the refusal.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "retention", "lib"))
from wallets import *

IS_UNSTARTED = os.environ.get("MODE") == "unstarted"
OWNER = "Alice-Miller-IBAN-DE89370400440532013000"
SENDER_ID, RECEIVER_ID = "wallet/bob@example.com", "wallet/receiver"


def reproduce():
    previous_directory = os.environ["PREVIOUS_RELEASE"]
    rejection = 'if (!wallet.owner().isEmpty()) throw context.rejectSignal("Frozen: " + wallet.owner());'
    cluster = Cluster(product_directory=previous_directory).start_cluster()
    cluster.run_checked("deploy", build_release("first", previous_directory, ON_CREDIT=rejection))
    cluster.stop_node(0)
    cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
    cluster.start_node(0)
    cluster.wait_until_healthy()
    if IS_CONTROL:
        cluster.run_checked("cluster", "finalize-upgrade")
    if not IS_UNSTARTED:
        cluster.send_signal(RECEIVER_ID, "Open", owner=OWNER)
    cluster.send_signal(SENDER_ID, "Open", owner="Bob")
    cluster.send_signal(SENDER_ID, "Pay", payee=RECEIVER_ID)
    wait_until(lambda: "SignalFailed" in cluster.list_types(SENDER_ID), 60, "a refused signal")
    cluster.run_checked("cluster", "finalize-upgrade")
    cluster.call_checked("/v1/retention/wallet", {"closedAfterMs": 1000, "noticePeriodMs": 1000}, "PUT")
    cluster.send_signal(SENDER_ID, "Close")
    if IS_UNSTARTED:
        cluster.run_logged("workflow", "delete", RECEIVER_ID, "--yes")
    else:
        cluster.send_signal(RECEIVER_ID, "Close")
        wait_until(lambda: cluster.is_deleted(RECEIVER_ID), 90, "the receiver's expiry")
    wait_until(lambda: cluster.is_deleted(SENDER_ID), 90, "the sender's expiry")
    wait_until(lambda: "wallet/" not in json.dumps(cluster.call_checked("/v1/changes")), 90, "the notice period's end")
    log_message(cluster.run_checked("cluster", "purge").splitlines()[-1])
    text = SENDER_ID if IS_UNSTARTED else OWNER
    files = cluster.list_files_containing(text)
    return not files, "no file has " + text, "files: %s" % (files or "none")


run_reproduction(reproduce)
