#!/usr/bin/env python3
"""After `cluster finalize-upgrade`, a partition without a later write still deletes and purges as at feature level 2.

PREVIOUS_INSTALLATION is release 0.2.0. CONTROL=1 writes to the partition after the finalization.
MODE=purge (default): a purge succeeds, and the ID of a stream that 0.2.0 deleted stays in its handoff.
MODE=receiver: the deletion of a receiver that has only refusals fails with NOT_FOUND.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "retention", "lib"))
from wallets import *

MODE = os.environ.get("MODE", "purge")
STREAM_ID = "ledger/alice.miller@example.com"
# The stream's ID is also in its deletion notice, so the stored handoff is found by its request ID.
REQUEST_ID = "handoff-of-alice.miller"


def reproduce():
    previous_directory = os.environ["PREVIOUS_INSTALLATION"]
    cluster = Cluster(product_directory=previous_directory).start_cluster(1)
    if MODE == "purge":
        handoff = {"owner": "billing", "expectedEpoch": 0, "requestId": REQUEST_ID}
        epoch = cluster.call_checked("/v1/streams/%s/handoff" % STREAM_ID, handoff)["epoch"]
        record = {"requestId": "r", "type": "Opened", "schemaVersion": 1, "data": {}}
        cluster.call_checked(
            "/v1/streams/%s/records" % STREAM_ID, {"epoch": epoch, "expectedPosition": 0, "records": [record]}
        )
        cluster.call_checked("/v1/streams/" + STREAM_ID, method="DELETE")
    else:
        cluster.run_checked("deploy", build_release("first", previous_directory))
        cluster.send_signal("wallet/payer", "Open", owner="owner")
        cluster.send_signal("wallet/payer", "Pay", payee="wallet/payee")
        wait_until(lambda: "SignalFailed" in cluster.list_types("wallet/payer"), 60, "the refusal")
    cluster.stop_node(0)
    cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
    cluster.start_node(0)
    cluster.wait_until_healthy()
    time.sleep(3)
    log_message(cluster.run_checked("cluster", "finalize-upgrade"))
    time.sleep(10)
    if IS_CONTROL:
        cluster.call_checked("/v1/streams/ledger/other/handoff", {"owner": "billing"})
    if MODE == "purge":
        cluster.run_checked("cluster", "purge")
        files = cluster.list_files_containing(REQUEST_ID)
        return not files, "no file has the handoff of " + STREAM_ID, "files: %s" % (files or "none")
    status, response = cluster.delete_workflow("wallet/payee")
    return status == 200, "status 200", "status %d: %s" % (status, response)


run_reproduction(reproduce)
